# Keeping a capture: whole copies, stripes, or both

**Problem.** A capture must survive any two machines or one zone before it is acknowledged. On one-core machines a hop over the network costs about four times
the counting, so bytes moved decide a backlog's time. A rebuild wants the opposite of what erasure coding gives: the whole file on one disk.

The node that counts a file has all of it anyway. If it keeps that copy, the others need only survive one further loss, and one XOR parity does that.

| | Three whole copies | Whole copy and 4+1 XOR stripes | Reed-Solomon 4+2 (ISA-L) |
| --- | --- | --- | --- |
| Bytes moved to upload and publish, times the files | 2.55, 2.56, 2.51 | 1.81, 1.75, 1.79 | 1.85, 1.74, 1.79 |
| Stored, leaves and tiles included | 3.4 | 2.6 | 1.9 |
| Day offered, s | 25.1, 14.8, 14.1 | 13.3, 13.0, 12.2 | 13.3, 12.0, 12.9 |
| The close right after it, s | 7.5, 4.8, 4.5 | 4.8, 4.4, 4.0 | 4.3, 4.1, 4.3 |
| Rebuild, s | 5.9, 4.5, 4.8 | 4.9, 4.9, 4.5 | 8.3, 7.8, 9.1 |
| Moved by a rebuild, GB | 1.6 | 1.6 to 1.9 | 7.9 |
| Survives | Any 2, or a zone | Any 2, or a zone; and any losses that spare the whole copy | Any 2, or one of three zones |
| Fatal sets of 3 in a group of 6, for one file | 1 | 10 | 20 |
| Read to repair one lost piece, times the file | 1 | 1 | 1 |
| Nodes needed | 3 | 6 | 6 |

The first six rows are from `experiments.copies captures` (in release 0.4.0): 8.3 GB through 16 network namespaces with a core and a 2 Gbit/s link each, on one idle machine with disks in memory,
alternately. The very first run also paid for touching fresh memory. The other rows are arithmetic. The Reed-Solomon node is a prototype without repair, and it fetches
its fragments to disk before decoding, so its rebuild could be better.

## On separate machines

Two sets of 16 one-core machines each ran the three ways in turn, in opposite orders, with 20.7 GB of captures and three later closes. Every answer was right. Each figure is one run.

| | Three whole copies | Whole copy and 4+1 XOR stripes | Reed-Solomon 4+2 |
| --- | --- | --- | --- |
| Day offered, s | 101, 97, 108, 94 | 72, 94, 68 | 72, 92, 84, 68 |
| Bytes moved for it, times the files | 2.48 to 2.90 | 1.69 to 1.96 | 1.80 to 1.89 |
| Later closes: median (worst), s | 20.4 (22.5) | 15.9 (18.4) | 15.5 (18.5) |
| Stored, times the files | 3.3 | 2.6 | 1.8 |
| Rebuild, s | 36, 28, 30, 29 | 22, 25, 24 | 69, 62, 85, 72 |
| Moved by a rebuild, GB | 6.0 to 7.7 | 5.8 to 7.0 | 29.4 to 29.9 |

The order is the same as in the namespaces. Whole copies cost a close 4.5 s, and Reed-Solomon's rebuild is now three times as long. We can't say why whole copies also rebuilt more slowly.
A first series ran to a fixed timetable, which cut off exactly the slow ways, so we threw it away. Repair was not timed.

**Chosen:** the whole copy with stripes, from six nodes up. It uploads as fast as Reed-Solomon, rebuilds as fast as whole copies, and needs no coding library.
With one data stripe the same code makes three whole copies, which smaller clusters use. Reed-Solomon would save 28% of the disk, for a rebuild two to three times as long.
