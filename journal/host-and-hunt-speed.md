# `host` in 200 ms, and a first `hunt` in 5 s

## The problem

On the day of `python -m bench.queries` (204 million cells, 16 local nodes, 30 clients), `host` had a 99th percentile of 489 ms, and a first `hunt` took 10.2 s.
[reading.md](reading.md) blamed placement: each hour's tile for a key lies on different nodes. Changing that would constrain every round, and do nothing for days already stored. It wasn't needed.

The figures below are from a shared 32-core machine at a load of 10 to 40, one or two runs each. They vary by a third, so CPU times and ratios mean more than milliseconds.
[docs/benchmarks.md](../docs/benchmarks.md) has the final ones.

## `host`

Replaying its scans in one process took 13 ms of CPU. On the cluster they took 55 ms on the nodes and 49 in the client. The rest was 15 requests, and the threads that carried them.

| Step, each on top of the last | CPU ms: client, nodes | Median, 99th percentile, ms |
| --- | --- | --- |
| At the start | 49, 55 | 207, 428 |
| One request for each node, with both directions and the top peers: 7.5 requests | 25, 40 | 173, 251 |
| A node that holds more is taken less often, and the request goes to the node that was taken | 26, 38 | 95 to 112, 247 to 302 |
| A node works on one such request at a time, reads included | 27, 35 | 71 to 74, 261 to 268 |
| Control nodes are taken an eighth as often | 28, 37 | 112 to 115, 173 to 175 |

With clients that never pause, the busiest node sets the tail, so balance mattered as much as CPU. The last step raises the median, and the mean stays about the same:
the queue moves from the coordinator, which some queries met twice, to two nodes that most meet once. It also leaves the coordinator more time for a close.
A weight of 0.4 gave a 99th percentile of 230 to 255 ms, 0.2 gave 172 to 185, and 0.08 gave 182.

Those clients had all asked before. The benchmark's have not, and it still gave 278 ms: the 30 first queries are over 1% of its answers. They took 350 ms, since each client fetched 24 pages one
by one from the same three nodes. The command line always pays that. A round writes its pages to one blob, so the client now reads a blob's pages in one request, 5 in all, and a first query takes 130 to 150 ms.

| Tried or considered | Why not |
| --- | --- |
| Long-lived threads in the client | 21 to 22 ms of CPU against 25, and no change in latency. A client with no threads at all took 18 ms against 48 at the start, so we had expected more. |
| A larger cache of tiles' indexes | No change that the noise let us see |
| Always the node that holds most | In a simulation on the real layout, 5.5 requests against 7.4, but the busiest node gets 3.6 times the mean, against 1.3 |
| Ask for the top peers first, and skip a direction without traffic, as before | Two more requests and a second round trip. The price of dropping it is 25 needless slices a day for an address that only sends, and 50 for one that is absent. |

A wrong guess: one node stayed twice as busy as the mean, and we suspected its cache of indexes. In fact a second function chose again among the nodes that held a whole group, and undid the first one's balance.

A node of the last release refuses the shared request as malformed. The client then sends the scans one by one: 48 ms against 37 for one client, with the same answers.

## `hunt`

It took 70 CPU-seconds on the nodes, in 424 scans of 11,000 slices. That is 4.4 s a node, yet it lasted 8.2 s. Scans started in key order, and neighbouring tiles lie in the same group, so nodes took turns to be idle.

| Step, each on top of the last | CPU-seconds on the nodes | Seconds |
| --- | --- | --- |
| At the start, at a load over 70 | 70 | 8.2 |
| Scans start node by node, and IPv4 scans hold up to 10 million cells: 138 scans, 4,200 slices | 61 | 4.4 |
| Candidates come from the day alone, and are looked up in the hours | 41 | 3.5 |
| Every scan that is too large is split at once | 36 | 2.6 |
| The same, but with scans of 4 million cells | 47 to 51 | 3.8 |

- **Candidates.** Every row of every hour was totalled, and then totalled again by subnet. But what is large in an hour is large in its day. A row of 100 cells holds one of every hundredth cell, and a shorter row with
  many packets has one large cell. So a sample finds every candidate, exactly, and binary searches give its hours.
- **Larger scans** saved less CPU than we expected from a third of the requests, since fresh pages for larger arrays took a tenth of it. They cost memory: a node peaks at 340 to 450 MB against 240 to 325, and a folder's worker at 320 against 230.
- **Splitting** was found by trying nodes of the last release, which refuse most of the larger scans. Pieces started only when they were next, so one scan's ran at a time, and the hunt took 17.6 s. It now takes 5.4 s there.
  The few scans that new nodes refuse had been making the same tail.

Sending the day's candidates to the hours' tiles would move no cell. We didn't build it: a beacon can be any cell with 22 packets in the day, and on real traffic that is too many to send.

## The answers

Old and new code gave the same bytes for every finding and note on two networks of `bench.hunt`, and for `host` on the first findings. So did each mix of old and new clients and nodes, on the hunt and on 300 hosts.
With one node killed and one paused under 12 clients and a hunt, every answer equalled the old code's on a folder.

One count in a note can differ. A scan reports at most 1,000 beacons, so on a day with more in one scan, the number said to stand out depends on the scans' size. The 200 that are listed don't.

## On a slower machine the targets are still missed

`python -m bench.queries DIR --seconds 6 --queries host hunt` ran six times, old and new in turn, on a machine without AVX-512 that ran nothing else. But its host withheld more CPU with each run,
and always more from the new code's run than from the one before. Only the first pair says much.

| Run | Seconds that the cores waited for the host | `host`: median, 99th percentile, ms | A first `hunt`, s | 30 at once, s |
| --- | --- | --- | --- | --- |
| `f3d784a` | 6 | 222, 611 | 8.4 | 11.2 |
| `b2aa40a` | 79 | 135, 310 | 6.0 | 10.4 |
| `f3d784a` | 180 | 195, 565 | 7.8 | 23.0 |
| `b2aa40a` | 367 | 181, 467 | 8.5 | 15.1 |
| `f3d784a` | 657 | 300, 978 | 10.5 | 37.8 |
| `b2aa40a` | 1,025 | 308, 890 | 22.2 | 28.2 |

The old code's first run is close to the figures that we set out from, so the gain that meets both targets on the shared machine has not been shown to meet them on that kind.
