# Shipping rewritten tiles, or only the round's additions

This describes release 0.4.0, whose sources have the experiments named here. Layers have since replaced it: see [additions.md](additions.md).

**Problem.** A close's 40 files touch every tile of the day, so the round rewrites all of them, and each needs two more copies before the pointer may move.
On 16 separate machines that level took 2.9 s of a 3.1 to 3.8 s round. A 4 MB tile costs about 50 ms of CPU to send and receive, by the rates measured before we began.

| Option | State |
| --- | --- |
| Ship each new tile whole | Built: `experiments/whole_tiles.py` |
| Send the old tile's other holders the additions, and have them make the same bytes. A digest confirms it, and on any doubt the tile is shipped | Built, and chosen |
| Keep additions as layers, and add them when reading | Timed on the core only, below |

Seconds for the level that rewrites the tiles, on 64 separate one-core machines, in one cluster:

| | Runs | Day's packets |
| --- | --- | --- |
| Additions | 3.2, 2.7, 3.4 | 5.5 to 5.9 billion |
| Whole tiles | 3.4, 4.2, 3.7 | 6.1 to 6.5 billion |

That is 17% less time for a day 10% smaller, and the runs weren't alternated. At 16 machines the level took 2.9 s twice with whole tiles, and 2.6, 3.2 and 4.0 s with additions.
**So no gain in close time is shown.** We expected threefold, from 15 ms to add a tile. Adding really took 23 to 38 ns a cell, about as much as the transfer that it saves.

With the faster addition, alternately, in 16 network namespaces with a core and 2 Gbit/s each (`experiments.copies tiles`, idle, no AVX-512). Each run has four closes that add 3% to the day:

| | Median close of each run, s | Worst | Moved by four closes, their files included | Day offered, s |
| --- | --- | --- | --- | --- |
| Additions | 1.55, 1.29, 1.24 | 1.68 | 2.1 to 2.2 GB | 16.4, 15.2, 16.2 |
| Whole tiles | 1.19, 1.05, 1.20 | 1.30 | 3.5 to 3.6 GB | 16.5, 16.1, 17.5 |

**Where bytes are cheap, whole tiles close sooner**, by 0.04 to 0.36 s. Additions save 21 MB a machine in each close, which on the separate machines' network would be about 0.25 s of CPU (a projection).
So the network decides. On two sets of 16 separate machines, alternately, with three closes in each of three runs, and every answer right:

| | The level that rewrites tiles: median (range), s | Close: median (worst), s | Moved by three closes, their files included |
| --- | --- | --- | --- |
| Additions | 2.6 (1.9 to 3.2) | 15.9 (18.4) | 18.4 to 18.6 GB |
| Whole tiles | 2.8 (2.6 to 3.8) | 16.2 (19.2) | 21.7 to 24.4 GB |

**Additions stay.** Their gain in time is within the noise, but they save 90 MB a machine in every round, and nothing favours whole tiles there. Stored tiles are identical either way, so reads are the same.
The scheduler had to change with it: a task that is stolen loses the benefit, so it now leaves its old tile's holders only when it has been kept waiting.

## Owing the copies until after the round

Each tile is added three times while the round waits. But a holder that has synced the additions beside its old tile has all that it needs, so it could answer at once and add later.
We projected 1.4 s to 0.65 s for that level, and built it. On 21 separate machines, in alternate closes of one cluster, each node rewriting about 6 million cells:

| | The level that rewrites tiles, s | Median |
| --- | --- | --- |
| Made at once | 0.77, 0.64, 0.69, 0.76, 0.77, 0.79 | 0.77 |
| Owed | 0.49, 0.67, 0.67, 0.61, 0.65, 0.73 | 0.66 |

We had counted only the adding. That was about 0.25 s on each node, and the rest was reading leaves, calls, syncs and waiting for the last task.

An independent review also broke it within minutes. With the worker's disk lost and both holders full for 30 s, a published tile was gone for good: a recipe needs room to become a tile, and an audit took it for garbage.
And nobody compared digests before the commit any more. Both could be mended, with reserved room and a check by one holder, but not for 0.1 s.
**It was taken out before any release.** The times above are of `898e60d`. `experiments/owed_copies.py` is a shorter rewrite of the part that can be timed.

## Layers

Top lists and degrees aren't exact over layers without adding them, so a worker must still decode and add the whole tile. But it needn't encode it, and the other holders only store the additions.
With 5% added, `python -m experiments.core.rewriting` gives 7.5 CPU ns for each old cell against 39.8 over the three holders. The tile is 4% larger, and reading it whole takes 21% longer.

It is not built, and owing the copies, which saves nearly the same work, gained little. A tile would no longer be one sorted run, which needs a new format version, and a policy for merging layers
that never falls due in a close. It has not run on a cluster.
