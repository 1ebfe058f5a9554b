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

## A second pass

Nodes of several cores now count as fast as one-core nodes do ([node-cores.md](node-cores.md)). For eight one-core nodes nothing below was worth keeping.

A rebuild of 2.17 s on an idle machine, where decompression alone took 1.14: counting ends at 1.50 s, and the rest takes 0.67. In it, planning, checking, writing the manifest and
answering took under 0.1 s together on a busy machine. The nodes use 15.7 s of CPU, which is 90% of the eight cores, so overlapping the two steps could save a tenth at most.
`perf` on the busy machine, in CPU seconds:

| | Counting | Adding |
| --- | --- | --- |
| zstd: the captures, and the tiles' own frames | 4.4 | 0.2 |
| Native loops, NumPy and digests | 0.9 | 0.4 |
| The kernel, clearing new pages | 0.3 | 0.8 |
| The rest of the kernel: files and sockets | 0.4 | 0.7 |
| The interpreter | 0.5 | 0.6 |
| The C library, mostly copying | 0.3 | 0.4 |
| Ciphers | | 0.3 |

`python -m experiments.rebuild_variants DIR 6` takes the attempts in turn on one cluster. Idle, median (worst), in seconds:

| Attempt | Rebuild | After counting | CPU |
| --- | --- | --- | --- |
| As it is | 2.17 (2.35) | 0.67 | 15.7 |
| Tiles written with `O_DIRECT` | 2.07 (2.17) | 0.59 | 14.7 |
| An hour of one leaf added where that leaf lies | 2.18 (2.54) | 0.71 | 15.9 |
| Copies sent in chunks of 1 MiB | 2.26 (2.91) | 0.77 | 16.2 |
| Those three together | 2.03 (2.28) | 0.58 | 14.9 |
| Each node pinned to a core | 2.24 (2.79) | 0.83 | 15.9 |
| Huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`), on a cluster of its own | 2.17 (2.40) | 0.69 | 15.4 |
| One copy of each tile, only to find the limit | 2.04 (2.34) | 0.46 | 14.2 |

Only `O_DIRECT` gains, by a twentieth, and the next round and the first readers would then find no tile in memory. We had thought that fewer copies could reach the target. They can't:
with no copying at all, counting and the rest still come to about 1.95 s.

On one more idle machine, five runs each, eight nodes took 2.30 s (2.61) against Dask's 4.85 (5.53), which is 2.1 times. That is Dask being slower there than the 3.3 to 3.7 s above, and not a gain of ours,
so the ratio depends on the machine, and we do not count the target as met. One 8-core node, which keeps one copy, took 2.09 s (2.14) against 4.67 (5.04). Spark was not run again.
