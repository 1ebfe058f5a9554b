# What a shard costs, beside its bytes

**Problem.** On 240 nodes, a file of twelve tiny pieces cost the nodes 960 ms of CPU, or 50 ms for each shard. A file of 250 MB cost them 4.7 times its decompression, and its sender 1.9 times. The targets are 3.5 and 1.3.
Everything here ran on one busy machine, where equal runs differ by 10 to 20%.

## The trace

Each request and each job of a thread was counted and timed on all 240 nodes, in a backlog of 720 files of 3.3 MB. This is after the changes below, and with the tracing's own cost.

| For one file | Calls | CPU ms |
| --- | --- | --- |
| Counting twelve pieces, with their leaves | 12 | 143 |
| Carries: passing them, and keeping them | 16 | 39 |
| Storing shards, and parity on nodes | 23 | 64 |
| Asking who is ready | 28 | 19 |
| Background rounds, and the tiles' indexes | 84 | 146 |
| What any node does as time passes: heartbeats, its label, the speed probe, the scrub | 27 | 67 |
| Tasks of no request, most of them the coordinator's and the nodes' routine | | 70 |
| The rest, which is mostly the event loop outside any task: TLS, 60 ends of handshakes, parsing, waking threads | | 298 |
| **All** | | **846** |

**So the 50 ms was never a shard's.** Of the time that can be named, under half is the upload's, and storing a shard takes 3 ms. The rest is spread over 190 calls of about 2 ms each, and as many jobs for threads.
Fewer calls would need a shard's request to ask for its place and its count too. That wasn't built, since it would save at most 40 of the 190.

That backlog took 32 s in [one run](request-threads.md) and 43 s at a later commit, and 41.5 s here. We found no step back between the two: on 48 nodes the earlier cost 467 and 622 ms a file, and the later 498 and 496.
Only 32 files are under way at once, so the run measures each file's wait for calls and rounds. We guess that it varies with the machine's other work.

## What each change gained

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| `send` imports no NumPy, asyncio or SQLite. A tiny file's CPU, as the median of 15 in turn | 0.215 s | 0.135 s | Yes. No import that is left takes 4 ms |
| No garbage collection in `send` | 0.135 s | 0.135 s | No |
| A sketch's sums are folded in C, and not by 360 calls | 0.44 ms | 0.01 ms | Yes |
| A node greets the next piece's node only if it hasn't lately | 11 calls a file | 5 | Yes |
| Shards reach the disk in blocks of 2 MiB, not 1. The nodes' CPU for 250 MB, as the median of 8 in turn | 2.22 s | 2.08 s | Yes |
| The same with 4 MiB | 2.08 s | 2.05 s | No |
| A sender with eight cores encrypts only a file's three earliest shards at once. Seconds to the acknowledgement | 0.83 | 0.80 | No |

Two copies were left. Reading a piece back costs its node little past the page cache, and shows that the disk has it. A sender reads its file twice more only for the parity that it [makes itself](parity-while-sending.md), which it does when it has time to spare.

## Other TLS libraries

CPU ns for a byte, in two runs of `python -m experiments.tls_libraries`, each the median of five.

| | Sender | Receiver, with the checksum and the disk |
| --- | --- | --- |
| **`ssl` with OpenSSL 3.0, to uvloop** | 0.77 to 0.89 | 1.52, 1.23 |
| To aiofastnet 1.2, which calls the same OpenSSL from C | The same | 1.51, 1.38 |
| One system call for 256 KiB, through a buffer in memory | 0.79, 0.72 | |
| pyOpenSSL with OpenSSL 4.1, on blocking sockets | 0.72, 0.65 | 1.15, 1.00 |

pyOpenSSL would save a sender about 60 ms of a file, and takes 40 to 50 ms to import. On the nodes it would save about a twentieth, and no event loop can use it. None of them clearly wins, so none was taken.
