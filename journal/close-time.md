# Close time on separate machines

**Problem.** The benchmark's senders were nodes and its files were equal, which hid that one node took each whole file. It also had no floor, so runs on different machines couldn't be compared.

**The benchmark.** Taps are now machines of their own, which run the real command. Machines wait for each other at the client, where they used to poll the cluster and sleep until set times.
So a thousand of them put no load on what is measured, and a close can follow a backlog at once. Generating costs 0.7 µs a packet at zstd level 1 and 1.4 µs at level 3, so only last files use 3, and all are kept for later runs.

Two things are not as in real use. Only a run's first close publishes the day, and the client asks for each publication when the last tap has ended, which adds about 0.05 s.

## What each change gained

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
**Those are guesses at this size: none has been run there.** A control machine of several cores is the first thing to try next.
