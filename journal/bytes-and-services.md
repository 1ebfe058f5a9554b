# Bytes and services

**The problem.** A question about bytes or ports cost a pass over the captures, about 14,000 core-seconds for a full day (projected), and had no answer after a week.
They had to become as lasting as packets, while a close took at most a tenth longer.

## Where they are counted

`experiments/bytes_in_upload.py`, which commit ee06403b has, runs three ways: no bytes, a second pass, and counting in the upload. In the last two, rounds of their own add the leaves.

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

## The pass at full size

On 219 one-core machines with a quarter of a day, the first design took 250 s. Each node made 17,000 small reads, 16 at once to each of all its peers, and the connections that this opened took over 2 GB.
A close beside a pass took 3.0 to 3.3 s after its last acknowledgement, against 1.6. A pass after a close wrote 17 GB, since it merged tiles. The coordinator handled every piece and leaf.

`bench.passes` has one one-core node and 50 million cells. These are CPU seconds of single runs on a busy machine, whose speed varied by about a quarter.

| | Whole day | Three late files of 2,000 packets | Three closes |
| --- | --- | --- | --- |
| The first design | 132 | 8.2, 5.9, 5.3 | 7.4, 10.3, 8.2 |
| Indexes for bytes, and only totals for services | 169 | 0.9, 0.6, 1.3 | 1.8, 1.8, 1.5 |
| No indexes before a backlog's last step, and the quicker codec below | 105 | 3.9, 0.6, 0.7 | 1.8, 1.7, 1.6 |

The first late file after a backlog still reads the day's tiles of bytes once, since an old tile gets its index only at its second gain.
On the 219 machines the pass now took 129 s, with the cores 47% busy and at most 675 MiB a node. A step of 659 files took 33 s, where it had taken 53.

| Change | Why, and what it gave |
| --- | --- |
| A tile of services has only totals | We meant to teach the index keys of two and five words. But no reader uses those tiles' top lists or degrees, and totals add. That also saves an index of about 2.5 GB a core (projected) |
| A worker drives the pass | The coordinator makes one call a step, and reads two manifests. Going through 11,520 receipts for the check takes it 21 ms |
| Tasks read as a round's do, with one call for each holder and two at once, and nodes first sum their own leaves | On 52 nodes with 200 files, a node made 78 reads from 29 peers at the median. It had too few leaves to sum, so that part's gain is not measured |
| No merges in a published day's last step | Only later passes would gain by them |
| A lost leaf has only its node's pieces counted again | In a simulation, 4 of 12 in place of all |
| Only a pass's new blobs must have all their copies | Its old ones are no worse than before. Asking for all cost calls for the whole day, and made a late file wait for a node that was down |

Each task used to wait up to 4 s once, and then ran through any close. Now it stops before each computation and each write, and its lead allows for that before a second attempt.
Below, two nodes and a tap have a core each (`bench.day --mbit 2000`), and every close begins in the middle of a day's pass. The figures are medians, with the worst in brackets.

| | Three closes of a full file | Five of 2,000 packets |
| --- | --- | --- |
| No passes | 2.62 s (3.02) | 0.54 s (0.66) |
| During a pass | 2.76 s (2.89) | 0.60 s (0.74) |

A tiny close straight after another, on nine nodes that share four cores, took 0.84, 0.67 and 0.59 s, and 0.67, 0.60 and 0.68 with no passes.
A computation that has begun still runs to its end, which takes 0.1 to 0.3 s.

The simulation doubled the coordinator's call, and both attempts wrote one manifest's name. Each now has its own.
A test of rebuilds under failing coordinators then failed, and we blamed a pass beside the rebuild. None ran. The nodes went on counting for dead coordinators, and every small file was counted by the holder of its first copy. Both are mended.

## Two steps at once

A full day on 459 machines needed a step for each 1,400 files, and each took 80 to 140 s. Every step writes much of the day again, and waits for its slowest machine at each level.
Now a pass that follows a success takes two steps. It doesn't take four, as a round may: one worker holds the list of all its leaves, and those take room on the disks until it ends.

One one-core node had 30 files of nearly all new cells, with `tile_cells` at 250,000. Six passes took 30.4 s before, and three take 21.2 s now. Each is one run on a busy machine.

On 256 machines with a day of mostly new cells, the uploads ended long before the rounds did, and a pass began while the packets were 3,700 files behind.
So an unpublished day's pass now waits while its rounds have over a step to add, unless a reader asks. The gain has not been measured.

## The cost in `build`

One walk already gave all three kinds. These are CPU seconds for 20 million packets of `backbone`, before the changes below:

| | Packets only | Added by bytes and services |
| --- | --- | --- |
| Decompressing, walking and sifting | 2.3 | 0.35 |
| Sorting and coding leaves | 0.3 | 1.4, of which coding services 0.6 and sorting 0.55 |
| Adding | 0.75 | 0.9 for bytes, and 1.4 for services |

If each further matrix cost what the packets' does for each period, the whole would be 1.5 times packets only. It was 2.1.

| Change | Gain |
| --- | --- |
| The codec passes over each cell of bytes, whose key is one above the last. Keys of two words are merged in two halves at once | Coding services' leaves 0.59 to 0.38 s, and adding them 1.39 to 1.10 |
| One sort carries packets and bytes, and a transposition sorts only columns | About a tenth of the sorting, which is within the noise |

| Three runs side by side, in CPU s | Before | After | Packets only |
| --- | --- | --- | --- |
| `backbone` | 8.4, 8.6, 8.9 | 7.7, 7.9, 8.1 | 4.0, 4.1, 4.1 |
| `lifelike` | 4.6, 4.9, 5.3 | 4.4, 4.8, 5.0 | 3.1, 3.3, 3.5 |

## What is left

- `build` takes 1.9 and 1.5 times the CPU of packets alone, and no loop of the difference has over 5% of the whole.
- The room is unchanged: 69 MB of packets, 86 of bytes and 43 of services for that `backbone` day. Bytes repeat the packets' keys, which only a second count in each cell would end.
- A question about one service reads all services in its range of addresses.
- A backlog of over about 600 million packets a core takes more than ten minutes to catch up on (projected).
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
- No export recorded `--service`, and a `d4m` of bytes was read back as packets. A file beside it would be lost on a pipe, so it begins with a triple whose value is 0.
- After `--packets-only`, a plain `build` of the same files added no bytes, and `rebuild` couldn't if earlier files had gone. Its advice in a folder spoke of nodes.

With `tile_cells=300` on busy cores, passes took 40 s where the rebuild took 2 s, and the cause wasn't sought.

Of the changed tests, the judge, `promised` and the lost pages are stricter. `test_answers_end_with_the_captures` had lost its drill by protocol, which is back with hours and with taps.
The test of a day's record now allows up to 300 more bytes for each snapshot's `measured` and for the first close, and still bounds its growth.
