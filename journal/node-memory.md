# A node's memory under many readers

**Problem.** The target is 1 GiB a core. On 1,000 machines, three nodes passed it, up to 1,161 MiB, when every tile was read at once.
A reply was held whole until its reader had taken it, so memory grew with the number of readers. They also queued on the threads that serve a round's reads.

| Option | State |
| --- | --- |
| Hold each reply whole | Measured below, as "before" |
| Admit only as many replies as fit in memory | Not built: a few stalled readers would keep everyone else out |
| Send large replies from files, a piece at a time | Built, and chosen: `cluster/server/replies.py` |

A tile's slice is verified first, and then sent from its blob. A scan's answer has no blob, so 64 MiB of them are held, and up to 2 GiB more are spooled to nameless files.
A process sends at most 1,024 large replies at once. When there is no room, one that hasn't moved for 2 s is cut off, or else the new reader is told to try again. Readers have threads of their own.

`python -m bench.node_memory FOLDER` gives a real node one core of an AMD EPYC, and 500 readers another. They all fetch a 1 MiB page, a 9.2 MB tile, or a scan that returns that tile.
Fast readers take three replies each, slow ones take 1 MB/s, and stalled ones nothing. Meanwhile one more reader, and a peer as in a round, keep asking for the tile. One run each, before (`4919c7f`) and after:

| Reply | Readers | Peak MiB, before | After | The peer's worst wait, s, before | After | Seconds for all, before | After |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Page | Fast | 1,513 | 243 | 1.5 | 0.5 | 2.4 | 2.8 |
| Page | Slow | 1,261 | 227 | 1.0 | 0.4 | 2.0 | 1.3 |
| Page | Stalled | 1,298 | 300 | 1.0 | 0.5 | 3.9 | 3.2 |
| Tile | Fast | 13,841 | 269 | 13.7 | 1.0 | 22.4 | 27.1 |
| Tile | Slow | 13,276 | 330 | 11.4 | 0.7 | 20.2 | 11.3 |
| Tile | Stalled | 13,587 | 326 | 12.1 | 1.2 | 15.0 | 4.2 |
| Scan | Fast | 15,868 | 344 | 12.5 | 0.2 | 27.0 | 25.8 |
| Scan | Slow | 12,817 | 362 | 11.5 | 0.2 | 20.9 | 27.1 |
| Scan | Stalled | 13,498 | 338 | 9.6 | 0.1 | 14.8 | 10.2 |

An earlier pair of runs, with other work on the machine, peaked at 14,055 and 375 MiB. Times are less steady: there the old code's fast tiles took 58 s.

**The peak falls from 15 GiB to under 400 MiB, and a round no longer waits behind readers.** It has two costs:

- Readers share the node evenly. Among 500 fast readers of tiles, the extra reader's median wait rose from 0.1 s to 9.2 s, while its worst went from 10.5 s to 9.3 s.
- Scans that overflow the spool are refused: 366 times among the slow readers, who all finished by asking again, and 5 times among the stalled.

Replies to peers are still held whole. The read of every tile on 1,000 machines has not been repeated.
