# The coordinator's work follows what has changed

**Decision.** The coordinator's frequent work looks only at open days and changed reports. Workers list and count the settled days, and the coordinator alone decides on repairs and deletions.
A day's captures go only after its matrix has been read.

## The problem

One Python process coordinates up to 2,000 nodes, so its roofline is one core. The aim is 0.3 of that in a backlog, and a takeover within 5 s and 1 GiB, with five years of days.
But its work grew with what the cluster holds. Each upload looked at every day, each heartbeat brought every node's report, each round ordered an audit of its whole day, and a new coordinator read every day's pages.

## What is in the product

- Uploads and the choice of rounds look only at open days. `health`, `/metrics` and `hunt --follow` no longer fetch all days. A round orders no urgent audit.
- Relays pass on a report when it has changed, and otherwise in turn. The price is that meters can be 5 s old on 2,000 nodes.
- Void receipts are loaded as runs, and the threshold of a backlog grows with the sending taps.

## Reading before captures go

Since the [tile index](tile-index.md), no round reads an old tile, and an audit compares only names and sizes. So a tile could rot in all its copies, and the captures that could make it again would expire before the scrub came by.
Now the day's audit has each node read and check its copies first (`node/day_reading.py`), and the matrix must be safe with only those that passed. That is trusted for ten minutes, and only for that snapshot with its bytes and services.
It costs one local read of the day's blobs for each expiry. That is paced as a repair is, unless uploads or an operator are waiting. Its time on a large day has not been measured.
A node reads four blobs at once. One at a time, 300 small days took 48 to 70 simulated seconds while a node rebooted every 20 s, and now they take 10 to 25.

If disks are too full to store the new matrix, the captures stay until somebody makes room. Letting them go would lose the day.

## Settled days

| Option | Outcome |
| --- | --- |
| Every audit is a worker's job, and returns the removals | Built (`git show 330a2e57:experiments/audits_on_workers.patch`), at 700 lines. It cut the first audits from 22.6 s to 1.3, but a stolen worker could order deletions |
| Other control nodes run the audits | Not built. They would hold the same 0.9 to 9 GB of lists (projected), and one of them is the next coordinator |
| Each holder decides from the manifest | Not built. Every node would read every day's pages, and it can't judge a surplus copy alone |
| **Workers list and count only settled days** | Chosen, at about 400 lines. Those have no captures to expire. A count can only call for an audit, and a list is taken only if two hosts give the same |

These figures are from `bench.control_plane --nodes 2000 --files 2880 --taps 400 --days 1825`, with 500 blobs a day, where a real day has 8,000 or more. The nodes are simulated, without TLS or HTTP.
The machine was busy, and the same step varied by up to a factor of two. Ranges are of three or four runs, and the rest are single runs.

| The coordinator's CPU seconds | Before | After |
| --- | --- | --- |
| First audits of all old days | 14.5 to 25.4, and 202 MB | 1.0 to 1.3, and 12 MB |
| Idle for 30 s | 1.9 to 2.7 | 1.7 to 2.7 |
| 2,880 files in 22 s | 13.9 | 19.7, and 10.6 with 10 blobs a day |
| A failover to its first acknowledgement, after 2.2 s of waiting | 0.3 | 0.4 |
| The audits after that | 25.2 | 10.2, and 8.2 with 10 blobs a day |
| A failover to its first repair | 23.8 | 7.5, and 5.6 with 10 blobs a day |

So a takeover hardly depends on the old days any more. What is left is the day that still has captures. The whole process grew by 190 MiB during one, with 10 blobs a day.
The backlog misses its aim, at 0.5 to 0.9 of a core. With 400 taps its 290 open uploads don't count as a backlog, so it makes 5,400 commits and compares eight groups for each stripe. With 40 taps on 1,000 nodes, 90 files a second take 0.27.

A group's audit still compares all its blobs on the coordinator. When a zone went down, that took 37 s of CPU in the first ten simulated seconds (35 before), and it grows with what the zone holds.
The next step is to have workers count those groups too, until their nodes are given up on.

## A backlog and a close on real nodes

720 files on 240 processes took the coordinator 13.5 s in 41 s. I expected one hot spot, and found none: writes to sockets were a sixth of the samples, evening out with its audits a tenth, and placing 7%.
In the simulation, evening out was half of all time, which confirms an earlier guess. It now waits for a backlog to end.

On 219 machines, a close kept the coordinator's core full while 40 taps committed and signed off. Each sign-off came from another node, and each copy of the journal was a stream of several writes.
Now stamps and sign-offs go through the relays, a small copy is one write, and an audit halts when a close overtakes it.
A new coordinator read 1,200 pages in the middle of the close that it inherited, so open leases now count as a sign of one. None of these changes has been timed by itself.

## Busy is not down

A late answer counts as life. Real nodes showed no fault before or after: 20 of them in a backlog on four busy cores, and 36 with a coordinator that ran for 20 ms in every 3 to 4.5 s.
A simulation that gives each process one turn of its loop every half second was harsher, and 32 of 36 nodes were called down. These rules bring that to none:

| Cause | Rule |
| --- | --- |
| The watcher's own stall used up its patience | It waits in tenths of a second, and a stall uses up one |
| A slow relay's call was cancelled, with all its team's answers | The call stays open, and its answers count as late ones |
| Silence counted while no relay had asked the node | It counts from the last heartbeat that the whole team missed, unless a call to that node has failed |
| At the start of a strain, nobody has been late yet | A node gets 12 s if most fall silent together, or it has lately been late itself |

A single node that stands still for 2.5 s with no warning is still called down, since it looks just like a paused one.

## What else failed

Saving an idle cluster's commits on the nodes only once a minute would spare their disks. But three disks that had gone back then went unnoticed, so that was undone.

## What a test found

An independent tester ran 6 to 11 real nodes, each on its own loopback host, and compared every cell's packets and bytes with counts of its own. Nothing was lost or wrong.

| Tried | Result |
| --- | --- |
| Up to 27 settled days, ten of them from 0.6.0, through about 60 steps: kills, pauses, drains, new nodes, old and empty disks, lost and rotten copies, late files and days taken back | Each blob ended with three copies, and there were just as many blobs as in a fresh archive |
| 300 days over five years | `health` was ok 14 s after a takeover. A third of them were deleted just before all nodes were killed, and their blobs went |
| A lost catalog, expiry into an archive, two rotten copies of every manifest and page, and a manifest that vanished and came back | Every day was whole afterwards |
| 187 simulated schedules of 12 such steps | No copy of a named blob was seen to go too early, and no garbage stayed |
| Two workers and the coordinator stopped for most of the time, up to 1.5 s at once | None was called down. A paused node was after 2.1 s, and a killed one after 3.2 s |

One fault is mended. Every group's audit waited for each month's workers, even a slow one. With one that took 50 s in a simulation, a lost node's copies were back after 162 s, and now after 24 s, of which 20 are the wait to give it up.

These remain:

- A worker whose lists are late, though its probes don't show it slow, still holds each audit up for as much as a minute.
- A whole team that falls silent is called down three relays at a time. That took 36 s for 23 simulated nodes, as it did before.
- For a lost tile of a day without captures, `health` advises `salvage` or sending again. The remedy is `delete` and the archive.

[The changed tests](changed-tests.md#two-tests-of-room) are as strict as before, but for one limit, which is restored.
