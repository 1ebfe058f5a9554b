# Reading: one kind of scan, run beside the tiles

## The problem

Every reader needs exact answers over any hours, days, addresses and roll-ups, without holding the day. Each period has its own cuts, a row can span
any number of tiles, and a rolled-up row has to be sorted again.

## The shape

There is one request: add these tiles over these key spans, filter, roll up, threshold, and apply a reduction. `top`, `stats`, `host`, `diff`, `hunt`, `packets`
and the exports differ only in the reduction. The client plans scans from the pages, and takes their answers in key order.

| Difficulty | What we did | What we didn't, and why |
| --- | --- | --- |
| The client can't know how many cells a range of several periods holds | The node stops at 4 million cells (10 in an IPv4 hunt), and answers with cuts from the block indexes that it has seen | Ask for every index first: a round trip for each tile, also for a single row. Stop and resume: the slices are fetched again each time. |
| A rolled-up row crosses a cut | A scan hands back its first and last rolled-up row unreduced. The client runs the same scan code over those pieces. | Cut only between prefixes: one /8, or a scanner, is then one unbounded task. |
| A column is wanted in source order | Read it as rows of the other orientation and turn it round, up to 16 million cells. Past that, scan everything. | Sort on disk at the client. |
| Zones | One selection for each pair | A reduction for all pairs in one pass. We wrote it and took it out: it would judge a rolled-up prefix by its first address. |

These were decided by argument, and only the chosen way was run. The rest of this page was measured, on a shared 32-core machine with a load average of 20 to 100. Compare only figures in one table.

## Threads were slower than one thread

We expected threads to scale, since the native loops release the interpreter's lock. But a call on one block lasts some tens of microseconds, and handing the lock over
costs as much. `verify` of 190 million cells took 20 s with two threads and 53 s with six.

`experiments/analysis_workers.py`, `stats --hour 9-14` on that folder, 8 cores, three runs each, alternately:

| Way | Seconds |
| --- | --- |
| One thread | 5.7 to 6.7 |
| Eight threads | 8.4 to 11.1 |
| Worker processes, start-up included | 1.5 to 2.4 |

So a folder starts workers once scans queue. They are plain subprocesses: forking is unsafe among threads, and `multiprocessing` runs a user's script again unless it has a main guard.

A node has the same problem. One run each, on 8 nodes with 4 reader threads:

| Threads compute | `hunt`, CPU-seconds on the nodes | `host`, ms |
| --- | --- | --- |
| Freely | 74 | 49 |
| In turn | 58 | 44 |
| In turn, local reads included | 52 | 37 |

With 2 threads there was no difference. We took the second: the third needs the node to say which reads are local, and its lock would have to nest inside the one for repeated requests.
So a node's scans use one core, however many it has. Worker processes on nodes, or a native call that decodes many blocks, would lift that.

## Requests cost more than cells

A request cost over a millisecond of CPU at each end, and a narrow slice 0.3 ms. The first run on a cluster, 33 million cells on 8 nodes, only matched DuckDB on rows and columns, and took twice as long on `host`.

| Gap | Cause | Change | Result |
| --- | --- | --- | --- |
| Every query stopped at about 430 a second | Every reader fetched the manifest and the page from the same holder | Clients keep recent ones, by digest. They still ask which version is current. | `top` at about 2,400 a second |
| `host` took 209 ms of CPU | 25 pages, and one node fetching most of 50 slices from its peers | Kept pages; decode a page's top lists only on demand; one scan for each group of hours that one node holds; skip a direction with no traffic | 39 ms, or 90 for a host that both sends and receives, on 16 nodes |
| Then one node did 40% of `host`'s work | The greedy grouping always began with the node that held most | Any node with a third as many, by hash | 24%, of 8 nodes |
| `hunt` took 93 CPU-seconds, of which 22 compute | A scan for every edge of any period's tile, on a random holder | Scans of up to 2.8 million cells, beside their largest tile | 787 scans became 414, and 71 CPU-seconds |
| 30 hunts at once took 39 s | Each did all the work | Nodes remember costly, small answers, and a repeated request waits for the first | 12 to 30 s, with the change above, depending on the load |

More reader threads on a node, to overlap the waits for peers, gave no difference that the noise would let us see.

## What that left slow

`host` and a cold `hunt` missed their targets at this point. [host-and-hunt-speed.md](host-and-hunt-speed.md) has the second pass. Both need all 24 hours of the same keys, and each hour's tiles lie on different nodes. Two thirds of `hunt`'s CPU,
and 76 of `host`'s 90 ms, are not spent on cells. Placing the same key range of every period on the same nodes should remove most of that, at the price of less freedom in a round. We have not tried it.

We considered having each tile report its large rows by itself, so that no cell moves. The client would then join about 2 million rows for each hunt (projected from the degree histogram), and beacons need
the cells of all hours together anyway.
