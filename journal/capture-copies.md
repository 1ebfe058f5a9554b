# Keeping a capture: whole copies, stripes, or both

**Problem.** A capture must survive any two machines or one zone before it is acknowledged. On one-core machines a hop over the network costs about four times
the counting, so bytes moved decide a backlog's time. A rebuild wants the opposite of what erasure coding gives: the whole file on one disk.

The node that counts a file has all of it anyway. If it keeps that copy, the others need only survive one further loss, and one XOR parity does that.

| | Three whole copies | Whole copy and 4+1 XOR stripes | Reed-Solomon 4+2 (ISA-L) |
| --- | --- | --- | --- |
| Sent on, times the file | 2 | 1.25 | 1.25 |
| Stored, measured | 3.00 | 2.25 | 1.50 |
| Upload, s | 4.24, 4.04, 4.63 | 4.00, 3.56, 3.93 | 4.46, 3.97, 4.58 |
| Rebuild, s | 3.19, 1.82, 1.86 | 2.10, 1.97, 1.93 | 6.74, 4.34, 4.47 |
| Survives | Any 2, or a zone | Any 2, or a zone; and any losses that spare the whole copy | Any 2, or one of three zones |
| Fatal sets of 3 in a group of 6, for one file | 1 | 10 | 20 |
| Read to repair one lost piece, times the file | 1 | 1 | 1 |
| Nodes needed | 3 | 6 | 6 |

The timed rows are from `experiments/capture_copies.py`: 12 files of 5 million packets at once, to 12 nodes pinned to a core each, on loopback on an idle 32-core machine,
alternately. The other rows are arithmetic. **This was meant to run on 16 separate machines, and didn't**, because none could be had by then. Loopback makes moving
bytes cheap, which favours whole copies in the upload and Reed-Solomon in the rebuild. The Reed-Solomon node is a prototype without repair, and it fetches
its fragments to disk before decoding, so its rebuild could be better.

**Chosen:** the whole copy with stripes, from six nodes up. It was fastest to upload in each turn, rebuilds as fast as whole copies, and needs no coding library.
With one data stripe the same code makes three whole copies, which smaller clusters use. Reed-Solomon would save a third of the disk, for a rebuild over twice as long.
