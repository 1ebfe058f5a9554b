# Bytes and services

**The problem.** A question about bytes or ports cost a pass over the captures, about 14,000 core-seconds for a full day (projected), and had no answer after a week.
They had to become as lasting as packets, while a close took at most a tenth longer.

## Where they are counted

`experiments/bytes_in_upload.py` runs three ways: no bytes, a second pass, and counting in the upload. In the last two, rounds of their own add the leaves.

One tap's two files, about 10 million packets, went to six nodes on three cores of a busy machine. Each is a single run, and the first two rows of `lifelike` show noise of over a tenth.
Seconds count from the start of `send`, with the nodes' CPU seconds in brackets.

| Profile, way | Acknowledged | Published | Bytes readable | Tiles, with copies | Leaves 4 s later |
| --- | --- | --- | --- | --- | --- |
| backbone, none | 2.32 (5.0) | 3.18 (7.1) | | 123 MB | 28 MB |
| backbone, second pass | 2.44 (5.1) | 3.38 (7.3) | 6.60 (15.2) | 349 MB | 105 MB, presumably not yet swept |
| backbone, upload | 2.69 (6.1) | 3.60 (8.3) | 5.67 (12.8) | 349 MB | 105 MB |
| lifelike, none | 2.32 (4.8) | 2.87 (6.1) | | 24 MB | 6 MB |
| lifelike, second pass | 2.05 (4.2) | 2.61 (5.6) | 4.51 (10.0) | 75 MB | 6 MB |
| lifelike, upload | 2.25 (4.9) | 2.97 (6.5) | 4.12 (8.9) | 75 MB | 26 MB |

The second pass takes 12 to 19% more CPU in all, and publishes 6 to 12% sooner. We had guessed at 39% more room for matrices, and it is about three times as much.

A cluster uses the second pass. `build` counts in its one reading, since nobody waits for an acknowledgement there, and a pipe can't be read twice.
Either way the walk sums each second's bytes and their fingerprint for the receipt. It needs each key's hash for that, so it now makes the packets' fingerprint too, and a pass over the keys has gone.

## How they are stored

| Choice | Rejected, without being built |
| --- | --- |
| Bytes are a matrix of their own, so rounds, checks, audits and scans needed no new code | A second count in each cell. It would store the keys once, but put bytes into every close |
| A service is one more word at the end of the key. Bounds on addresses then hold as they are, so a host's services are a narrow read | The service first, which makes a host's question a scan of everything. Squeezing it into four words, which can't be exact for IPv6 |
| A service's packets and bytes are neighbouring cells of one matrix | Two matrices, with two rounds and the keys twice |
| The manifests hang on the snapshot, which keeps its version | A new version for each pass, which would renumber what programs see |
| The lower port, with no catch-all for high ones. A scan of every port of six hosts takes under 4 bytes a packet, as a test checks | The destination port, which files each reply under its client's port |

## What went wrong

- Compaction moves packets to a later receipt, so a pass would add those twice that an earlier one had added. The manifest of bytes now records how far each run of appends had got.
- A day that was added up again after a loss inherited bytes whose tiles were lost too. Such a round now checks them.

## What is left

- Keys of two and five words have no vector loops and no tile index, so a pass reads each tile that gains a cell.
- A lost tile of bytes counts as a loss of the day's matrix.

## What a test found

The truth came from a packet writer that shares no code with hypersum.

| Tried | Result |
| --- | --- |
| About 250 random questions through commands, exports and Python, in a folder and a cluster | One wrong answer: `--service none` gave nothing, though `--by-service` lists such rows. It is now refused |
| Six nodes with 15 kills and 6 pauses, growing files, and captures that expire at once | Ten readings were exact. One gave up after 51 s and said why: once captures have gone, a pass needs every copy of its result to answer |
| Days of 0.6.0 and their `rebuild`, an archive, killed builds, and the console in Chromium | Right |
| A scan of every port of 48 hosts | Right, with under 240 MB in each node's main process |
| `send` and `publish` of a late file of about 500,000 packets, on three nodes that share three busy cores | Medians of eight: 1.05 s in 0.6.0, 0.90 s when timed to meet a pass, and 1.01 s after one. `publish` alone took 0.40, 0.43 and 0.50 s. The noise is over a tenth, so the target is neither shown nor refuted |

Also mended:

- `hypersum.read` refused an `mtx` or `grb` of bytes that had a second file, and otherwise called its values packets.
- Parquet didn't record `--service`, so one service passed for the whole day.
- After `--packets-only`, a plain `build` of the same files added no bytes, and `rebuild` couldn't if earlier files had gone. Its advice in a folder spoke of nodes.

What remains: with captures gone and one of five nodes down, a late file's version had no bytes until the node came back.
A `d4m` of bytes has no place to say so, and is read back as packets. With `tile_cells=300` on busy cores, passes took 40 s where the rebuild took 2 s, and the cause wasn't sought.

Of the changed tests, the judge, `promised` and the lost pages are stricter. `test_answers_end_with_the_captures` had lost its drill by protocol, which is back with hours and with taps.
The test of a day's record now allows up to 300 more bytes for each snapshot's `measured` and for the first close, and still bounds its growth.
