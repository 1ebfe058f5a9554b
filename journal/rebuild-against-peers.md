# A cluster's rebuild against Dask and Spark

The target is twice the speed of the faster of the two on the same eight cores. **It is missed: 1.4 to 1.7 times Dask, and 3.4 times Spark.**
`python -m bench.rebuild DIR --files 16 --repeats 3` alternates them on 16 files of 5 million packets, with eight one-core nodes, and compares every rebuilt cell with NumPy's count.
These are three such series on an idle 32-core machine, with a real disk, at `5e2f6a3`. Median (worst) of three, in seconds:

| Decompression alone | hypersum | Dask | Spark | Dask over hypersum |
| --- | --- | --- | --- | --- |
| 1.33 (1.34) | 2.38 (2.48) | 3.53 (3.77) | | 1.48 |
| 1.18 (1.25) | 2.20 (2.55) | 3.65 (3.89) | | 1.66 |
| 1.29 (1.34) | 2.35 (2.57) | 3.31 (3.68) | 8.11 (8.23) | 1.41 |

On a busy machine the ratio rose with the load, up to 3.7, and none of that is to be believed. Each node has its own session, and Linux shares a contested core among sessions,
which should favour eight nodes over one Dask.

## The limit

Twice Dask's speed is 1.75 s, and decompression alone takes 1.3. That leaves under half a second on eight cores, or about 4 CPU seconds, for everything else. We use 8.
Dask writes one orientation once, unsynced. We write 47 million cells in both orientations, three times, over TLS and with fsync.

CPU seconds of one rebuild over all nodes, from `perf` on a busy machine:

| | Counting, 1.5 s | Adding, 0.65 s |
| --- | --- | --- |
| Decompressing captures | 6.8 | |
| Native loops, NumPy, and the tiles' zstd | 1.2 | 0.8 |
| The kernel in worker threads, mostly clearing pages for new files | 0.8 | 1.5 |
| Event loops: HTTP, TLS and sockets | 0.1 | 2.1 |
| The interpreter, copies and checksums in worker threads | 0.9 | 0.5 |

So the step called adding is three quarters moving and storing bytes. If adding cost nothing, a rebuild should be about 0.1 s shorter. We had taken it for a third of the time, because that step is.

## Attempts

| Change | Before | After | Outcome |
| --- | --- | --- | --- |
| One reading of each capture, and a table for repeats ([capture-walk.md](capture-walk.md)). Counting's seconds, idle | 1.45 to 2.46 | 1.40 to 1.81 | Kept |
| Adding in one native call ([addition.md](addition.md)). That step's seconds, idle | 0.55 to 0.80 | 0.63 to 0.72 | Kept for the close. No change here |
| Both together: three series' medians, idle, alternately with `f3d784a` | 2.80, 2.13, 2.35 | 2.38, 2.20, 2.35 | Only the worst run improved, from 3.29 to 2.57 |
| Dropping a tile's pages after its fsync, so that the next tile reuses them. Four runs each, busy | 2.01 to 2.38 | 2.00 to 2.19 | Within the noise, and the next round would read its old tiles from disk. Dropped |

Fewer, larger nodes should win, since less crosses TLS and one or two nodes keep fewer copies. They lose. Median (worst) of three, on an idle machine that was slower at adding than the one above:

| Nodes × cores | At `f3d784a` | At `3548be1` | Of which counting |
| --- | --- | --- | --- |
| 4 × 2 | 3.57 (4.27) | 3.49 (4.19) | 1.8 |
| 2 × 4 | 4.87 (6.11) | 3.56 (4.45) | 2.3 |
| 1 × 8 | Not finished in the time allowed | 4.64 (4.78) | 3.7 |

Counting slows with each thread in a process, though the cores are the same. The likely cause is that it gives up the interpreter's lock several times for each chunk, and queues for it after each.
One node for each core avoids that.

What could still reach the target is writing less: fewer copies of tiles, which can be computed again, or no second orientation for the hours. Both would change what the system promises, so we tried neither.
