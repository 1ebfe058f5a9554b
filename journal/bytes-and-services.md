# Bytes and services

**The problem.** A question about bytes or ports cost a pass over the captures, about 14,000 core-seconds for a full day (projected), and had no answer after a week.
They had to become as lasting as packets, while a close took at most a tenth longer.

## Where they are counted

`experiments/bytes_in_upload.py` runs three ways: no bytes, a second pass, and counting in the upload. In the last two, rounds of their own add the leaves.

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
