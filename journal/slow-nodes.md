# Slow nodes

## The problem

In 0.6.0 a machine that was slow, and not dead, tripled a close while `health` said ok. One 10 Mbit/s link made the repair of another node's loss take 64 to 89 s and not 9.
Only the CPU was measured, and only on idle nodes. Copies, recounts and senders each had a rule of their own, which learnt the same thing again at every step.

The limit is easy to state. With one of N nodes left out, work should take 1/N longer. A fault that begins during a close should cost one timeout, of about a second, at each of its three or four steps.

## The measure

Each node times three probes, and the coordinator compares them with the median node's ([architecture](../docs/architecture.md#slow-nodes)).

| Choice | Why |
| --- | --- |
| Probes, and not the times of real work | A node that gets no work could never show that it has recovered, and an idle one would be found only by the close that it holds up |
| Each probe allows for the node's own work | The CPU's time is scaled by the probe's share of the node's CPU time, and the link's by its share of the bytes. The disk is allowed 20 ms for each other MB |
| A reading moves only after three times in a row that are 30% off | Readings are then part of a report's digest, and the coordinator compares nothing until one changes. It used to take a median of all nodes at every heartbeat |
| A verdict waits for 2 s | Nodes probe at different moments, so the first to feel a load that hits them all would be called slow |
| A slow node comes last, and is never left out | Copies and zones then need no new rule |

**A wrong guess:** that the old probe of 3 ms saw a crowded core. Beside nine busy loops it read 2.4 to 3.5 ms in 14 tries of 14, just as on a free core, since Linux lets a thread that has just woken finish its slice.
Probes of 6 ms read 1 to 26 times as long as their CPU time, and those of 9 ms 4.5 to 14 times. Yielding the core after 3 ms read 1 to 9. So it now computes for 10 ms in every 2 s.

With 128 KiB, a link of 10 Mbit/s once took 9 s to be found, so that probe has 192 KiB. A fault is found after 4 to 6 s, and a node is used again 2 to 3 s after its end.
An idle node of two cores takes 0.034 to 0.038 of a core, and took 0.032. Each second it also writes 130 kB, and sends and receives 200 kB.

On 219 separate one-core machines, the three that ran nine busy loops were found, and that close took 5.05 s against 4.3 to 5.0. In a backlog of 160 s, which the nodes' own machines sent, four nodes were called slow for 3 to 15 s. None was in any other step.

## What it gains

Nine one-core nodes in network namespaces shared four cores of a busy machine, with their disks in memory. Six taps closed a day of 12 million packets, and every cell was checked. Each figure is one run, in seconds.

| One worker's fault, from 8 s before | Close, before | After | Rebuild, before | After |
| --- | --- | --- | --- | --- |
| None | 3.4, 3.7 | 2.2, 3.1 | 2.9, 10.2 | 2.0, 2.9 |
| Syncs of 0.4 s | 7.8 | 2.7 | 6.9 | 3.3 |
| Writes at 1 MB/s | 7.5 | 4.9 | 1.9 | 5.8 |
| Reads of 0.5 s | 9.6 | 4.7 | 31.4 | 4.2 |
| 10 Mbit/s | 8.3 | 3.0 | 17.2 | 2.9 |
| 5% of a CPU | 7.0 | 7.3 with the probe of 3 ms, and 2.7 with 10 ms | 9.6 | 4.4 |

Tests ran on the same cores during most runs of the old program and the last three of the new, so only the large differences mean anything.

| Further change | Before it | After |
| --- | --- | --- |
| A parity job that is late or fails moves its shards to spares, and no longer spends the upload's one overtaking | With a fault from the close's first byte: 7.4, 23 and 27 s at 10 Mbit/s; 10 and 22 s at 1 MB/s | 6.0, 6.1, 9.4 and 9.4; 5.1. While only a late job moved its shards, one took 12.3 |
| Calls that others could answer are given up when their node turns slow | 17.9 s with reads of 0.5 s from the first byte | 7.4, though which node leads differs between runs |
| etcd's leader hands over, and commits go to another member | 13 s, and 2.0 s for a read, with syncs of 0.5 s | 2.6 and 0.05 |
| Fetches ask slow nodes last, and another node when far behind | 64 to 89 s for a drain beside a slow link | 14, against 10 without the link |
| A coordinator that is slow for 15 s resigns, unless a rebuild would start again | 6.6 s with its syncs at 0.5 s; 7.9 s, and 0.74 for a read, with 5% of its CPU | 1.9; 3.7 and 0.05, from 32 s into the fault |

## Repairs

A node has ten slots, and a shard is made from four. So 4.5 GB cost ten repairers about 2 GB each, and the group's eight other nodes as much. That is 20 s at 1 Gbit/s.

| Change | Gain |
| --- | --- |
| A repairer's share is a tenth of the lost node, and not a quarter | In `bench.placement_year`'s layout of 1,000 nodes with 4.5 GB, the busiest fetches 2.0 to 2.6 GB and not 3.3 to 3.8, or 4.9 to 5.3 beside empty nodes. The chance that ten lost machines lose data is the same after a year: 3.7% against 3.8% |
| Once all have their shares, a slot goes to the node that has taken least, and not to the emptiest | With 27 nodes, only six can take a lost one's 12 slots. Shares of a tenth had given an empty disk seven of them, and now it gets two |
| The default rate is 100 MB/s and not 50, and falls to a quarter from a close's first signs | Projected: 20 to 26 s, and about 12 s of audits, where it was 66 to 105 s and the same audits |
| Decoding reads past the page cache | 0.12 to 0.16 s of CPU for a shard of 20 MiB on a real disk, and not 0.28 to 0.33 |

Seven nodes drained a dead one with 709 MB in 8.4 s, and with 667 MB in 11.6 s before.

## What was left

- **A fault that begins with the close can cost 7 s, and the target is 5.** That was so in two runs of four at 10 Mbit/s, and with 5% of the coordinator's CPU. Syncs of 3 s cost 5.3 s. The node isn't yet called slow, so each level waits for it. Some took 3 s, perhaps because its own long waits make a copier more patient with it.
- **A read still waits for one commit, and for the journal.** The commit shows that the coordinator hasn't been replaced. The journal could be skipped for a reply that was given before, but a value that changes and changes back would then break invariant 3. With the hand-over a read takes 0.05 s.
- **A rebuild's copies still pass over a node that lags.** That [gained 4%](rebuild.md) with a machine that had lost a quarter of its time, which no probe calls slow.
- **A recount still judges its own pace.** That rule was deleted for a while, and a node whose counting stalled with sound probes then held a rebuild up for as long as the stall lasted.
- **A sender still judges nodes itself,** since its own path to one may be the slow part.
- A link that loses 15% of its packets wasn't found within a close of 5 s, and one of 100 Mbit/s is never slow.

## What a test found

Each node had its own network namespace, and one to three cores. All shared four cores of a busy machine. Three taps sent files, a watcher followed a fourth, and each day gained up to 22 rounds of late files, with scanners and floods among them.
Two nodes at a time were killed, paused or given an old or empty disk, often the coordinator, and indexes were damaged. Senders and watchers were killed too. In the smaller clusters a node could also get 5% of a CPU, a disk of 1 MB/s or a link of 10 Mbit/s.

| Promise | Check | Result |
| --- | --- | --- |
| Answers are exact | In each read, the nine statistics and the five top lists of 20 and 1,000, for the day and one hour, against a separate count. At the end, all hours, the IPv4 cells, the degrees' distributions, and `verify --deep` | Right in 222 versions and 435 reads, on 6 to 40 nodes and up to six bands |
| A publication has all that was acknowledged, has whole files, never changes or goes back, and waits for every sign-off | The same reads | Kept |
| A watcher neither signs off nor removes too soon | Four writers that rotate, gzip and rename, over six midnights | Kept |
| `health` names a slow node and no sound one | 14 slow spells | It named no sound node. It named each worker after 20 to 30 s, but none of three coordinators within 27 s |

The scenarios `stripes` and `flaky` of `tests/faults` passed with 14 faults each. A first run of `flaky` was stopped by the tester's time limit, and so can't be judged.

**Mended.** A slow coordinator resigned just as it was to be named, and its successor began the 15 s again. A new term now inherits the slow nodes, and three more coordinators were named after 24 to 33 s.

**Changed tests.** Two had become weaker, and are strict again with the rules that they need: the rebuild beside a stalled node, and [the restart of an NFS server](bugs/T210.md).
The others of closes, uploads and slow nodes are as strict as before, by reading. The planted `both-attempts-count` strikes more often, and must still be caught as a wrong answer. The shared bound on recipes' memory has only a unit test.

**What remains.**

- A slow node was found after 6 to 17 s, and not 5. A close of 1 to 2 s took 2 to 12 s if the fault began with it, and once 24 s, with 5% of the coordinator's CPU and other tests on the same cores.
- In a zone of only two nodes no spare may take a slow node's shard, so uploads go at its pace.
- A watcher tries its sign-offs only between batches of closed files, and two tries must agree. One that was short of CPU, and was killed twice meanwhile, signed off 80 s after midnight.
