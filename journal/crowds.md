# A thousand senders and one coordinator

**Problem.** 959 one-core nodes did not take a full day offered at once: 11,520 files from 954 senders, which must take 120 s. The coordinator managed 20 files a second,
and was deposed several times ([close-time](close-time.md)). The simulation had shown nothing, since it has no TLS, no etcd and no senders that try again.

## A benchmark that fails in the same way

`bench/crowd.py` runs five real control nodes on one-core machines. 27 more machines run 954 real nodes, 35 to a process, and a sender beside each.
A sender asks for leases with the real client, holds each for about 10 s, and then a node offers a made-up record of 16 pieces. There are no packets, so no round ends and no audit runs.
On the old code it gave 22 files a second and three changes of coordinator, as the real cluster had.

## The roofline

The target is 96 files a second. Beside etcd and the tunnel, the coordinator's process gets a third to a half of its core, so a file may cost it 3.5 ms at most, and should cost 1.

The costs in this table are estimates from profiles.

| What a file needs | Old design | What it can't do without |
| --- | --- | --- |
| Handshakes at control nodes, about 2 ms each | One from every node, and from senders whenever they tried again | One for each sender, and a few for each team |
| Requests to the coordinator, about 0.5 ms each | Two, and a renewal every 10 s | A share of a batch |
| Commits, about 2 ms in the process and more in each etcd member | One for every two files | Five a second for all files together |
| Bytes in the catalog, each sent to four members and three journal copies | 19 kB | 6 kB |
| Choosing places for four stripes | 1.9 ms | 0.3 ms |
| Judging and recording | 16 pieces decoded, walked and encoded twice | One sum |

## What each change gained

| Code | Files acknowledged | Terms | The coordinator's CPU | Most MiB of a control node |
| --- | --- | --- | --- | --- |
| Old | 4,081 in 182 s | 4 | About 8 ms a file while it held | 494, at a third of the day |
| Packed pieces, batches through relays, referrals, paced commits | 426 in about 125 s | 1 | Spent on keep-alives | |
| Batches no longer queue for a lock; a slow relay is passed by way of another team; standbys don't poll | All 11,448 in 65 s | 1 | 36 s | 447 |
| Cheaper choice of places | All in 56 s | 1 | 23 s | 446 |
| At most 200 offers at once, and turns of 16 calls | All in 60 s | 1 | 28 s | 391 |
| The same, with the coordinator killed after 20 s | All in 65 s | 2 | | 478 |

The fifth row is no faster than the fourth, and the machines' speed varies by more than that. It answered `status` throughout.
A file thus costs 2.5 ms, of which heartbeats are about 1, so the aim of 1 ms is missed. The last profile had placing at 28%, recording at 13% and writing to sockets at 11%.

The second row was a collapse of my own making. A node whose relay took half a second asked the coordinator itself, so at the start all 954 did.
Their batches then took turns at one lock, and each turn of the loop was long because 400 waiting calls each sent a keep-alive. Work must be limited in calls for each turn, never in turns for each call.

uvloop accepts one connection in each turn of its loop. With turns of 64 calls, a relay's new connection waited over 10 s behind the senders'. Turns now have 16.

Thousands of offers could be staged at once, and a heartbeat waits for all that was staged before it, so `status` went unanswered for 20 s. At most 200 are now under way.

An idle standby read the catalog's head five times a second, each time through etcd's log. Not doing so while heartbeats come took an idle coordinator's machine from 61% busy to 39%, in one sample of each.

## A full day's records on a small cluster

28 machines took 11,521 real files with a full day's pieces, in fewer bytes. The backlog and two closes were sound, but a rebuild deposed one coordinator after another.
Its results were taken in node by node, in one turn of the loop. With packed pieces, that also unpacked a segment for each of 190,000 results. No benchmark had rebuilt so many pieces, so `bench.control_plane` now does.
The results are now taken in the files' order, 250 to a turn. The longest turn of a simulated rebuild is about a second, most of it spent freeing memory, so standbys also wait 5 s during a backlog or a large rebuild.

A rebuild still costs the coordinator about 0.1 ms for each piece, or 20 s for a day. No hardware limit holds that. It would need the teams' leads to take over whole files' jobs.

## At 2,000 and 20,000 simulated nodes

| What grew | Before | After | Change |
| --- | --- | --- | --- |
| The coordinator's peers while files come, at 2,000 nodes | Every node | 49 | Relays |
| Its CPU for the day's files, at 2,000; at 20,000 | 40 s; 85 s | 15 s; 28 s | Packing, batches, and a node's standing worked out once in 0.6 s |
| What it moves in a failover, at 2,000 | 170 MB | 49 MB | Packing |
| Its longest turn while taps send, at 959 | 0.86 s | 0.28 s | The janitor lists a replaced snapshot by the pages that changed |
| Heartbeats at 20,000 | 88% of a core | 19% | At most 8,000 echoes a second |
| All traffic when 20,000 nodes join | 81 GB | 14 GB | The view is compressed, once for a whole team |
| Nodes × nodes, in audits of groups | 7% of the control code's samples at 20,000 | Not timed | Arranging a few nodes in teams no longer visits all |

Three things are left. Every node holds the whole view, so a start is still nodes × nodes. A lead scans all its running tasks whenever one ends, which matters with teams of 141.
And an audit of a section passes every blob's name through the coordinator, about 7 s for a day that was sent at once.

## What I didn't build

- **Workers that choose places.** A relay knows only its own team's load, and senders don't spread evenly over teams: 954 over 30 is 32 give or take 6. A backlog ends with its busiest node, so the choice stays where all loads are known.
- **Workers that grant leases.** In a batch a renewal costs some microseconds. A lease that the coordinator doesn't know could not hold up a sign-off, nor say that its id was aborted.
- **A record stored by the worker, with only a pointer in the catalog.** That adds a replicated write to every acknowledgement, and a restore would need those blobs too. Packing gives most of the gain with no new way to lose a receipt.
- **Standbys that follow the receipts.** A failover now reads about 50 MB, beside its first heartbeat. Following would save under a second, for 100 MB on each standby.

## Tiny files

A file of 20 packets cost the nodes 36 ms, and 200 of them took 2.4 times as long as in 0.4.0. The profile was flat: eight requests, a dozen hand-overs between threads, and two syncs for each blob.
`bench.sending DIR tiny` has 18 nodes on a busy machine. The rows with a mark ran under a profiler.

| Code | Nodes' CPU for a file, ms |
| --- | --- |
| No rest between leases, and no commit for a small file's lease | 46; 56* |
| Bundles of 48 that share a lease and their requests | 23; 20* |
| A bundle is written in one thread with one sync of the folder, and counted in another | 15* |
| The search for overlapping files stops at the three that it names | 6.3, 8.5, 9.8; with disks in memory 6.4, 7.1, 7.2 |

The load on the machine varied from 30 to 90, so the last step's gain is partly the profiler's absence. Sending 200 tiny files to six nodes took 0.9 to 1.4 s, in turns with 0.4.0's 1.7 to 2.3 s.
A file that is sent alone still costs about as much as in the first row.

Each file of a bundle keeps its own id and blobs. One blob for all would save three of four writes, but receipts, audits and restores all take an upload's id to mean one capture.
