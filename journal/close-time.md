# Close time on separate machines

**Problem.** The benchmark's senders were nodes and its files were equal, which hid that one node took each whole file. It also had no floor, so runs on different machines couldn't be compared.

**The benchmark.** Taps are now machines of their own, which run the real command. Machines wait for each other at the client, where they used to poll the cluster and sleep until set times.
So a thousand of them put no load on what is measured, and a close can follow a backlog at once. Generating costs 0.7 µs a packet at zstd level 1 and 1.4 µs at level 3, so only last files use 3, and all are kept for later runs.

Two things are not as in real use. Only a run's first close publishes the day, and the client asks for each publication when the last tap has ended, which adds about 0.05 s.

Later steps add a scanner or a flood to the last files, ten times the cells, a real partition, a restart, a repair and the analysts' commands. Taps generate later files while the nodes send the backlog.
The files come from this checkout's generator whichever release is driven, so both releases get the same bytes.

## Three series at a full share

All are of the same 120 nodes and 40 taps, but for one node that was replaced after the first. Each has a backlog of 7.2 billion packets. [docs/benchmarks.md](figures-of-0.5.0.md#120-nodes) has the last in full.

| Seconds | `8477843` | `e9f6857` | `07e7821` |
| --- | --- | --- | --- |
| What was new | Late binding, small teams, batched calls | Steps before new shards; earlier second attempts; tasks give way to walks; freed memory is returned | Disks are evened out only when room is short |
| Floor | 3.0 | 3.4 | 2.8 |
| Backlog; nodes called down | 178; 7 | 182; 1 | 186; 1 |
| The close after it | 20.9 | 9.2 | 12.1 |
| Equal files: closes, median, worst | Three: 6.9, 7.4 | Ten: 9.3, 10.5 | Ten: 7.8, 8.5 |
| Of which after the last acknowledgement | 1.2 to 1.8 | 2.1 to 4.1 | 1.7 to 2.4 |
| Killed; paused | 8.3; 10.0 | 12.3; 12.7 | 11.1; 11.6 |
| Three nodes slower; heavy readers; a zone paused | 10.9; 14.2; 19.0 | | 10.9; 16.8; not run |
| After the last acknowledgement, with a scanner; a flood | 1.9; 2.2 | | 3.4; 4.5 |
| Largest 1.6 GB; mixed files | 24.7; 21.0 | 18.2; 21.6 | |
| `send --watch` | 3.3 | 3.6 | 2.1 |
| Rebuild | 50 | 52.5 | 63.5, of 28% more |
| Most memory of a node, MiB | 1,048 | 896 | 912 |

- **The first series has the quickest closes, and we don't know all of why.** Its faults, scanner and flood came after three to five closes, and the others' after eleven, on a larger day. But its first plain closes were also about half a second quicker than the last series' first. The changes of the second column were not timed apart on 120 nodes.
- **In the second series the balancer moved slots of 51 groups** on disks that were a fifth full, shortly before the ten closes. Eight of those rounds had 45 to 65 second attempts, and took 2.7 to 3.6 s. The other two had at most 9, and took 1.8. It was stopped after its paused close, to run the fix.
- **A round's time grows with the day.** Late in the first and last series, with about 600 million cells, a round took over 2 s for a few thousand packets.
- **A node's memory only rose.** It was 900 MiB at rest after the first series' backlog. On one machine two thirds of a node's heap was freed buffers, so `node/memory.py` now returns them above 704 MiB. What that costs in page faults was not timed.
- **The first series' `verify` failed, by the script's fault.** It read the day straight after the tiny files, of which 3,386 were not yet published. After a `publish` all was right, and `tiny` is now always followed by one.
- **On 24 nodes, at `a9f463e`, no tap was acknowledged until a real partition healed,** after 47 s. Only a paused zone had been tried until then. In the same run a power loss in a close, which dropped unsynced writes, gave answers 4.3 s after the restart. A repair was not done after 120 s, with one node taking far more than its part, for a reason that we didn't find.

## What each change gained before that

Seconds on 120 nodes and 40 taps, with floors of 2.7 and 10.1. Each commit has several changes, and there are one to three closes of each, so differences under half a second mean little.

| Commit | What was new | Slowest acknowledgement | Round | Close | With 1.6 GB | Backlog |
| --- | --- | --- | --- | --- | --- | --- |
| `ded6683` | Release 0.4.0 | 9.8 | 2.0 | 12.0 | 44.7 | 52 |
| `d9b1c42` | Pieces; six streams a file; walks at nice -10 | 6.2 | 2.1 | 8.5 | 17.4 | Collapsed |
| `8917a5d` | Eight streams a tap; one call for the hour and the day | 5.6, 6.1 | 1.2, 1.5 | 7.1, 7.8 | 20.9 | 68 |
| `4bcfe32` | The same, untraced | 7.3, 5.9 | 1.0, 1.4 | 8.7, 7.5 | | 61 |
| `d480f26` | The first two pieces go alone; idle nodes make a large file's parity | 7.3, 6.3, 5.9 | 1.2, 1.7, 1.3 | 8.7, 8.1, 7.4 | 17.9 | 55 |

The answers of the second and third rows are unchecked, since files of their backlogs were never acknowledged.

One constant at a time, in three closes on an empty day, whose top lists are unchecked:

| `d480f26`, 120 nodes | Slowest acknowledgement | Round | Outcome |
| --- | --- | --- | --- |
| As it was | 6.2, 5.8, 5.6 | 2.2, 1.8, 1.6 | |
| Walks at ordinary priority | 5.9, 6.0, 5.6 | 2.3, 1.7, 2.6 | No loss, so the priority was removed |
| Pieces of 24 MiB, not 16 | 5.3, 5.5, 5.6 | 1.8, 2.2, 1.3 | Taken |
| No pushing of slices | 6.3, 5.6, 6.0 | 2.2, 2.7, 2.4 | Pushing gains about 0.5 s |

| `7fa65c8`, 24 nodes and 8 taps, floors 2.2 and 6.1 | Slowest acknowledgement | With 0.7 GB |
| --- | --- | --- |
| Three streams | 5.5, 6.2, 6.7 | 11.5 |
| Six | 6.0, 5.0, 5.8 | 11.5 |
| And the sender makes all parity | 5.3, 5.1, 5.4 | 14.0 |
| And receiving doesn't give way to walks | 5.9, 5.6, 5.9 | 15.3 |

Letting nodes make a short file's parity gave 9.3 s, but soon after a backlog that the nodes had sent, so it is no clean comparison.

## What failed

- **A backlog collapsed on 120 nodes**, though three streams a file had been fine on 24. With 48 streams a tap and walks at a high priority, handshakes timed out and shards were sent ten times over.
  It ran 332 s, 35 of 40 senders failed, and nodes were called down 1,114 times. A limit for each tap ended it.
- **Bookmarks of a wiped cluster** made senders try its old disks for a minute, and one file failed. A sender now checks its lease first.
- **A paused zone took 35.6 s.** Nothing moved for six seconds, and then files were sent again as copies, some three times. The fix has run only on one machine.
- **A rebuild took 39.9 s** for 22 million packets a node. Most nodes had counted by 10 s, a few took until 21, and the tree then made 20,000 TLS connections.

## 959 nodes

The rehearsal on 120 had 345 uploads at once, and the simulation has no TLS. Neither showed what 7,600 did.

- Every upload called the five control nodes, tried another after 0.25 s, and closed the loser's connection. Those machines had no idle time, handshakes led their profile, and workers were 90% idle.
  Heartbeats and etcd starved, so no coordinator held, and senders tried all the more. It had not recovered after three minutes.
- The second try sent one file at a time, waited 5 s for a handshake and 6 s for a reply, paused for 0.5 to 4 s, and renewed every 4 s after a failure. It managed 20 files a second, where the target needs 96.
  The coordinator's process got 34% of its core. Of that, choosing places took 11%, planning rounds 12%, handshakes 9% and encoding the journal 7%.
- No background round ended after the first 61 files, since the coordinator kept changing. So the first close had 26 billion packets to add.
  Several tries failed because a holder of one leaf was slow, though it was up and had the leaf. The try that ended took 27 s, of 139.
- The rebuild took 154 s, of which the tree took 23. The coordinator changed, and a round failed on one leaf.
- In the best close the median tap was acknowledged in 3.5 s, and the slowest in 7.9.

Since then senders ask workers for their leases, their second tries back off, control nodes refuse more than a few at once, and a round waits longer for a silent leaf.
**None of that has been run at this size.** [control-plane](control-plane.md) has what followed, against stand-ins.

## The figures at 959 nodes

One run of `5490742`, with five control nodes. The other 954 machines generated the day and sent it themselves, 63 million packets each. All nodes were up 50 s after they started together, and the floor for equal files was 2.5 s.

- **With default settings the backlog collapsed.** Eight files from each sender kept the one-core control nodes busy with TLS handshakes. No coordinator held for long, and it had not recovered after three minutes.
- **With one file at a time and more patient senders** the coordinator was still the limit, at about 20 files a second, and it changed several times. The senders were stopped after 249 s, with 5,076 files and 26.4 billion packets acknowledged.

The closes ran on that part of the day, from taps with default settings:

| Step | Median and slowest acknowledgement | Answers |
| --- | --- | --- |
| A close straight after the backlog, of which almost nothing had been added up | 24.7, 27.6 | 168 |
| Later closes. The coordinator changed in the first | 9.9, 10.2; 3.5, 7.9 | 14.6; 10.2 |
| 12 nodes killed; 12 paused | 7.4, 8.7; 10.4, 11.7 | 12.7; 17.8 |
| 30 readers, whose sets of answers took 284 ms, and at worst 3,122 | 4.5, 7.3 | 11.0 |
| Largest file 1.6 GB; mixed files | 3.2, 15.3; 1.3, 18.1 | 19.4; 20.0 |
| Rebuild | | 154 |

Most of the 168 s and the 154 s went on rounds that began again, after a change of coordinator or a holder that answered too slowly.
Answers were compared afterwards with the truth about the acknowledged files. All were right, as were the checksums of 27.2 billion packets in 994 million cells. The busy server's fan-in is known only for a whole day, so its value is unchecked.
A lost zone, live taps, power loss, repair and the analysts' commands have not run at this size.

## The figures at a quarter of a share

"Now" means the row's commit, on 120 nodes. All rows ran on the same machines. The backlog is 1.8 billion packets, a quarter of these nodes' share of a day. The floors were 2.7 s for equal files, 10.1 s for the 1.6 GB file and 11.4 s for the mixed ones.

| Step | Commit | Median and slowest acknowledgement | Answers | The same on 0.4.0 |
| --- | --- | --- | --- | --- |
| Backlog | `d480f26` | 42.4, 55.3 | | 41.0, 52.1 |
| A close straight after it | `d480f26` | 6.0, 7.3 | 8.7 | 7.5, 10.4, 14.4 |
| Later closes | `d480f26` | 4.6, 6.3; 4.5, 5.9 | 8.1; 7.4 | 7.1, 9.8, 12.0 |
| Largest file 1.6 GB | `d480f26` | 3.3, 17.0 | 17.9 | 5.0, 42.7, 44.7 |
| Paused; a zone paused | `4bcfe32` | 5.2, 7.1; 21.6, 32.8 | 9.7; 35.6 | |
| 30 readers, whose sets of answers took 84 ms, and at worst 517 | `4bcfe32` | 5.1, 6.5 | 9.0 | |
| `send --watch` | `4bcfe32` | 0.6, 0.7 | 1.5 | |
| Mixed files | `8917a5d` | 1.1, 15.3 | 16.4 | 1.2, 54.0, 55.7 |
| Killed | `8917a5d` | 4.8, 7.0 | 10.0 | 7.3, 11.7, 14.0 |
| Rebuild | `8917a5d` | | 39.9 | 35.2 |

Every answer was right, but for the rows of `8917a5d`, whose answers can't be checked: one backlog file of that run was never acknowledged. Its nodes were also traced.
The backlog had 43 nodes called down on 0.4.0, and none now.

| For each packet of a later close, which is 47 bytes of a file | 0.4.0 | Now |
| --- | --- | --- |
| `send`; its whole machine, with the tunnel | 149 ns; 369 ns | 271 ns; 535 ns |
| The nodes; their whole machines | 1,137 ns; 2,363 ns | 878 ns; 1,637 ns |
| Bytes sent by taps; sent by nodes; written | 48; 72; 131 | 71; 13; 84 |

A tap's core is the limit of both the floor and a close. With its parity a tap sends 1.5 times the file, so a slow one needs 1.5 × floor and its start-up, which is already about the target.
