# Keeping `--so-far` fresh on eight one-core nodes

## The problem

On one shared machine, 40 live taps at 700,000 packets a second gave an age of 11 to 25 s, and the machine was blamed. On 49 separate ones it was 28 s at worst, so the design was at fault.
A packet waits up to 3 s for its append, about 0.7 s for the acknowledgement, and then for the round that is running and for its own. So the target of 10 s needs rounds of about 3 s at the worst.

## Where it went

`python -m bench.live` with `experiments.traced`, `perf` and files of 60 s, so that compaction ran. A round took 3 to 10 s, for about 1 s of arithmetic in all. Every call queued for 0.15 to 0.5 s on a busy core.

| Finding | Measured |
| --- | --- |
| Moving bytes was the largest cost | About 20 ns for each byte and hop, in the tunnel, TLS and the kernel. The native loops had 1.5% of a node |
| Each captured byte reached a node 4.9 times | Three copies, of which a node sent two, and a compaction that fetched 5/8 of the run and sent a stripe |
| Every append cost new connections | 14 handshakes a second, since a request of over 512 KiB closed its connection |
| Compaction stalled rounds, and still fell behind | Two at a time at full speed made 13 MB/s, where 33 arrived |
| The control nodes were saturated while others idled | 81 to 92% busy against 57 to 79%. etcd alone took 11 to 15% |
| A round grew with the day | It read every tile for its summary, at 23 ns a cell |

## What each change gained

One run each, of 200 to 420 s. *Oldest* is the age of the oldest packet that a snapshot adds, which lies about 1 s above the 99th percentile. The rows add up, and other work on rounds and commits landed between them.

| Change | Cells at the start | Oldest before compaction begins | Oldest during it | Rounds during it |
| --- | --- | --- | --- | --- |
| None | 0 | 9 to 20 s | 11 to 28 s | 2.6 to 10 s |
| The tap sends its three copies itself, to the same nodes and at its own moment. A holder compacts from its disk at a set pace. Rounds every 2 s, not 4 | 16 million | 6 to 9 s | 16 to 28 s | 6 to 11 s |
| Copies, stripes and compactions go by how busy each machine is, and compaction counts at a low priority | 16 million | 7 to 10 s | 9 to 11 s | 2.5 to 6 s |
| Quick rounds, which read no kept tile | 64 million | 6 to 7 s | 7 to 14 s | 1 to 5 s |

The second row looks no better during compaction, because compaction then kept up for the first time, on all eight nodes at once. Two slow control nodes had 3% and 6% of their time left, and the rest about 30%.

## Three half hours

Each began with 16 million cells, and had one file a tap.

| Run | What was new | Oldest, to second 780 | After that |
| --- | --- | --- | --- |
| `c2cbff5` | Compaction waits for rounds. Quick rounds merge less. Fuller disks get less | 7 to 9 s, and 8 to 13 s in the waves of compaction | 14 to 42 s, until it was stopped at 1,500 s |
| `2a5eaf3` | First runs differ in size, so there are no waves. Control nodes get 0.6 of a share of tiles. Compactions are listed every 15 s, and not in every round | 7 to 10 s | 10 to 17 s, until it was stopped at 990 s |
| `2d6f80a` | Slots don't move to even out the disks of busy nodes that take appends | 7 to 9 s | 9 to 11 s to second 1,140, and then 9 to 22 s. The 99th percentile of the whole run was 16.2 s |

The first collapse was put down to the hosts, which then took 15% of the slowest machines' time. That was a wrong guess, or only part of it, since the second run broke in the same quarter of a minute.
Its log showed the balancer, after its ten minutes' rest, moving slots of four groups at second 795. The first run's log was gone by then, so the same cause is only likely there.

## What is still missed

The third run moved nothing and slowed all the same, from rounds of 1.1 s to rounds of 4 to 6 s. It was not traced, so **no hardware limit has been shown to hold it**, and the last attempts each gained far more than 5%. These are the suspects:

| Suspect | Evidence |
| --- | --- |
| The coordinator's machine | At second 870 it was 95% busy, with 14% taken by its host, while the others were 52 to 77% busy |
| A quick round still works on every tile | It had about 245 tasks by then, where an earlier version had 46. Their number follows the day's cells |
| The disks | They have 24 GB. The fastest machines ended with 5.4 GB free, of which 4.3 is reserved, so the slow ones had to take the bytes late in the run |
| The hosts | Some 200 other machines were busy beside these |

The close of that run took 7.2 s. Its round took 3.8 s, and read the whole day and hour, which had nearly six times the nodes' share of cells. The other 3.4 s were the last appends, the sign-offs and the commit.
Next to try are one task for each worker in a quick round, no tiles on the coordinator, and the second option below.

## Options that lost

These were calculated from the costs above, and not built.

| Option | Why not |
| --- | --- |
| Code each append into a stripe at the tap | It halves what the tap sends. But the counting node fetches 3/4 of it and compaction 7/8, so nodes would receive 4.4 times each byte against 4.25, and send 2.9 against 1.25 |
| Put an append's copies on its future data node and both parity nodes, so that compaction sends nothing | It would save about 0.7 of 8 cores. The coordinator would have to fix each stripe minutes ahead, and copies could no longer move to even the load. |
| Compact by joining each copy in place, with no coding | Three copies take exactly twice a stripe's disk, for as long as the captures are kept |
| An append every 2 s | It gains 1 s, for half as many requests again on machines that were already the limit |
| An exact summary in every tenth round | That round's packets would set the 99th percentile |
| Totals from a worker's memory, not in the page | A task would depend on which process got it, and a node of several cores would nearly always miss |

## What it costs

A tap sends three times its traffic, where it sent it once. Its watcher's CPU went from 1.3 to 2.0% of a core, on three taps, to 2.0 to 3.3% on forty.
`top`, `stats` and `manifest` with `--so-far` scan the tiles of a large live day. So does its close, from the disks and all at once, which is why a close gets slower as the cells for each node pass their share.
