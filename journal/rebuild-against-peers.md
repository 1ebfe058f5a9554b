# A cluster's rebuild against Dask and Spark

The target is twice the speed of the faster of the two on the same eight cores. **It has not been shown.** `python -m bench.rebuild` alternates the three on
16 files of 5 million packets, with eight one-core nodes, and compares every rebuilt cell with NumPy's count. Data was in a memory file system, so fsync cost nothing.
Every series ran on a 32-core machine that had other work. Each figure is the median of three runs, in seconds.

| Load average at the end | Decompression alone | hypersum | Dask | Spark | Dask over hypersum |
| --- | --- | --- | --- | --- | --- |
| 20 | 1.25 | 2.84 | 4.33 | | 1.52 |
| 44 | 1.32 | 2.82 | 4.66 | 13.5 | 1.65 |
| 44 | 1.65 | 2.22 | 4.40 | | 1.98 |
| 38, falling from 102 | 2.68 | 2.70 | 5.97 | 11.5 | 2.21 |
| 96 | 2.05 | 2.55 | 7.80 | 18.4 | 3.06 |

The ratio rises with the load, so the good rows are not to be believed. Each node has its own session, and Linux shares a contested core among sessions,
which should favour eight nodes over one Dask. In the fourth row decompression alone took as long as the whole rebuild. The quieter rows say 1.5 to 1.7.

## The limit

A rebuild uses about 14.5 CPU seconds over the eight nodes, and keeps them about 90% busy when it runs fastest. Two thirds of the time is counting, and a third is adding and storing tiles.
Decompression alone takes 1.1 to 1.3 s, and twice Dask's speed would be 2.2 s. That leaves a second for parsing, two orientations, summaries and three copies of each tile over TLS.

One node's stack samples, over all its running threads: decompression 32%, the event loop with TLS 19%, verifying the capture before it is read 12%, counting 11%, adding 9%, reading 5%.

## Attempts

| Change | Seconds | CPU seconds |
| --- | --- | --- |
| Eight nodes of one core | 2.0 to 2.8 | 13.7 to 15.1 |
| Four nodes of two cores | 3.5 to 4.2 | 15.4 to 18.5 |
| Two nodes of four cores | 4.8 to 6.2 | 18 to 23 |
| Eight nodes, without verifying a capture before counting it | 2.3 to 2.5, against 2.3 to 2.8 alternately | 12.7 to 13.8 |

I expected fewer, larger nodes to win, since less crosses TLS and two nodes keep only two copies. They lose badly, with half of their cores idle: adding takes 2.3 s against 0.65.
The likely cause is that tasks make many short native calls and queue for the interpreter's lock after each. One node for each core avoids that.

A recount checks the capture's digest anyway, so the first pass only decides whether to fall back on the stripes. Dropping it saves 9% of the CPU, which wouldn't reach the target,
and the fallback would then have to follow a failed count. It stays.
