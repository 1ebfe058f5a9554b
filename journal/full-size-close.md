# The close at full size

## The questions

One machine can't hold 2,000 nodes or a day's 60 billion packets, and its nodes share cores, a disk and a free network. So these need separate machines:

1. **On 2,000 nodes with 40 taps, where does a close's time go,** straight after a backlog, at rest, under faults and beside readers? What do idle workers wait for? At four nodes to a core that needs 109 machines.
2. **Does a full day of 60 billion packets still close with every cell right,** now that the guard and the disks' checks have been rewritten, and where does its time go? Its files need about 450 disks.
3. **After the changes that those two suggest, is the worst of ten closes within twice the floor?**
4. **What does the close straight after a real backlog cost now?** That depends on each node's share of the day, so 130 nodes and 12 taps with a full day's share each can answer it. One machine's disk and cores can't hold twenty such shares.

## The method

It is that of [the earlier runs](where-the-time-goes.md#the-method). Each run is a single one, with TLS, syncs and all copies on, and each had other machines.
**A close's limit is the floor:** the best of three tries in which each of the 40 taps sends its 248 MB once through TLS to six machines that only write and sync it. The slowest tap decides it.
Idle time is named after the requests that the node had under way. A worker with *no work* had none: nobody had given it a task yet.

## Before: 2,000 nodes, at `86c66224`

1,995 workers shared 63 hosts of eight cores, beside five control nodes and 40 one-core taps. The taps sent a day's 11,517 files, shrunk to 600 million packets, and then last files of full size.
**Every answer and all 222 million cells were right.** The floor was 3.1 s, and the median tap's 1.8. *Busy* is a host's computing and sending together, which this run didn't tell apart.

| Seconds from the step's start | In all | Half | 90% | Last | Until the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| **Backlog,** whose limit is about 9: taps | 150 | 108 | 123 | 150 | Computing 31%, waiting for nodes 30%, sending 15%, host 11% | A slower machine, whose host took 37% |
| **Close after it:** taps | 9.6 | 4.7 | 5.5 | 6.0 | Waiting for nodes 32%, computing 21%, sending 18%, host 15% | Waiting for others |
| Then adding | | 7.1 | 7.7 | 8.2 | No work 38%, busy 35%, host 16%, waiting for reads 5% | A slower machine |
| **Ordinary close:** taps | 9.4 | 3.2 | 3.9 | 4.6 | Computing 27%, sending 23%, host 20%, waiting for nodes 16% | Their hosts took 35% |
| Counting, 598 workers | | 2.1 | 3.0 | 4.3 | Busy 43%, no work 32%, waiting for a tap's bytes or a carry 12%, host 10% | They waited for the last taps |
| Adding, 1,215 workers | | 6.2 | 6.8 | 8.6 | Busy 41%, no work 38%, host 14%, waiting for reads 3% | Three levels in turn. The last one's host took 56% |
| **2,000 packets a tap:** taps | 3.8 | 0.9 | 1.1 | 1.5 | Waiting for nodes 57%, computing 22% | Waiting for others |
| Then adding, 795 workers | | 2.2 | 2.5 | 3.3 | No work 52%, busy 27%, host 15% | Its host took 40% |
| **Late scanner:** adding, from 4.7 | 12.5 | 6.1 | 8.4 | 9.5 | Busy 40%, no work 36%, host 16% | More work: 3.4 times the CPU |
| **Coordinator and 1% killed:** taps | 12.4 | 6.2 | 6.4 | 6.6 | Waiting for nodes 54% | All waited for the new coordinator |
| Then adding | | 9.1 | 10.0 | 10.6 | No work 51%, busy 30%, host 13% | Waiting for reads, and its host |
| **Its zone paused:** taps | 17.5 | 8.1 | 8.2 | 9.2 | Waiting for nodes 50% | The same |
| Then adding | | 12.1 | 13.1 | 14.3 | Busy 40%, no work 36%, host 15% | A slower machine |

A third ordinary close took 8.6 s, one under `send --watch` 2.9, and one beside 30 heavy readers 11.6. **`verify` deposed the coordinator:** its 2,041 readers were answered in 20 s, but every control node grew to between 1.6 and 2.5 GiB. The first start took 75 s.

| Requests in an ordinary close | Count | Typical, s | Slowest 1% |
| --- | --- | --- | --- |
| A shard | 705 | 0.7 | 1.4 |
| A task of adding | 1,507 | 0.35 | 1.0 |
| Reading a slice | 27,066 | 0.006 | 0.18 |
| A copy of a tile | 2,265 | 0.011 | 0.18 |

## Before: a full day, at `86c66224`

454 one-core workers generated and sent 60 billion packets. We asked for 500 machines in all, since more had been refused twice. **Every answer and all 2.2 billion cells were right,** and no sound node was called down.
The floor was 2.2 s, and the median tap's 1.95. By that median, the backlog's limit is about 200 s, counted as in the earlier runs.

| Seconds from the step's start | In all | Half | 90% | Last | Until the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| **Backlog,** 454 senders | 431 | 390 | 412 | 431 | Computing 42%, sending 28%, host 15%, waiting 13% | Nothing of their own |
| **Close after it:** taps | **53.5** | 29.1 | 29.7 | 34.8 | **Waiting for nodes 86%** | Their leases were held for 25 s, behind a round of the backlog |
| Then adding | | 51.7 | 52.0 | 52.9 | Computing 34%, no work 28%, sending 17% | The backlog's last 1,437 files took a round of their own first |
| **Ordinary close:** taps | 5.9 | 3.4 | 3.6 | 4.0 | Computing 34%, sending 26%, waiting for nodes 18%, host 16% | Slower machines |
| Counting, 404 workers | | 2.5 | 3.2 | 3.8 | No work 36%, computing 20%, waiting for a tap's bytes or a carry 18%, sending 17% | They waited for the last taps |
| Adding, 432 workers | | 4.8 | 5.3 | 5.7 | **No work 64%,** computing 15%, sending 10% | More work: 2.2 times the CPU |
| **2,000 packets a tap:** adding, from 1.0 | 4.5 | 3.2 | 3.4 | 3.7 | No work 78% | All waited for the coordinator, which used a whole core |
| **Late scanner:** adding, from 3.8 | 9.2 | 4.9 | 6.5 | 7.0 | No work 61%, computing 18% | More work, and its host took 36% |
| **Coordinator and 1% killed:** taps | 11.9 | 6.4 | 6.5 | 6.7 | Waiting for nodes 58% | All waited for the new coordinator |
| Then adding | | 7.8 | 9.0 | 9.9 | No work 67%, computing 12% | Waiting for reads |

Another ordinary close took 6.5 s. Bytes could be read 79 s after the first publication. In the backlog the median worker's memory peaked at 956 MiB, and the largest at 1,148.

| Requests in the backlog | Count | Typical, s | Slowest 1% |
| --- | --- | --- | --- |
| A shard | 213,137 | 1.4 | 5.7 |
| Counting a piece | 162,870 | 2.0 | 8 |
| A task of adding | 66,350 | 2.8 | 16 |
| Reading slices | 754,923 | 0.09 to 0.13 | 1 to 1.4 |

**So an ordinary close mostly waits.** Its taps take 1.5 to 1.8 floors, and then its round takes as long again on 2,000 nodes, with over a third of the workers' time unused. A close after a full backlog pays for all that the rounds have not kept up with.

## Halfway: 2,000 nodes, at `4a62e145`

This run had the first changes to uploads, rounds, takeovers and readers. Every answer and every cell was right. Its floor was 2.3 s. Only these figures of it were kept.

| Seconds | In all | Last acknowledgement | Round | What it showed |
| --- | --- | --- | --- | --- |
| Backlog | 123 | | | 94 files a second, with the coordinator at 0.86 of a core |
| Three closes | 8.0, 7.8, 6.0 | 4.2 to 4.3 | 3.4, 3.3, 1.4 | 90% of the adders were done 0.7 s after the last acknowledgement. One band or one slow worker took the rest |
| 2,000 packets a tap | 2.4 | 1.3 to 1.45 | | The acknowledgements were no faster than before |
| Late scanner; beside heavy readers | 7.7; 8.3 | | | |
| Coordinator and 1% killed | **14.8** | | 8.1 | Worse than before. One band had 1,986 attempts for 1,008 tasks |
| Its zone paused | 15.2 | | | |

The first start took 10 s. `verify` took 5.5 s, with at most 639 MiB on a control node.

## After: a real backlog on 130 nodes, at `5dc84339`

125 one-core workers each generated and sent a full day's share, 17 billion packets in all, beside five control nodes and 12 taps. **Every answer and all 778 million cells were right.**
Then the same machines ran `86c66224` on the same files, with its answers checked but not each cell. The floor was 1.7 s, and the median tap's 1.3.

| Seconds | `86c66224` | `5dc84339` |
| --- | --- | --- |
| Backlog | 379 | 375 |
| A worker's peak memory in it, in MiB: median (most) | 896 (1,122) | 783 (926) |
| **Close straight after it** | **18.7** | **5.7** |
| The next close, 5 s later | 23.4 | 4.6 |

The old closes took so long because their taps waited for nodes 58 and 65% of the time. This is where the new time went:

| Seconds from the step's start | In all | Half | 90% | Last | Until the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| **Backlog,** 125 senders | 375 | 344 | 369 | 375 | Computing 45%, sending 26%, host 15%, waiting 14% | Slower machines, by 1.12 times |
| **Close after it:** taps | 5.7 | 2.9 | 3.2 | 3.8 | Computing 30%, sending 26%, host 20%, waiting for nodes 15% | Its host took 46% |
| Then adding | | 4.8 | 5.2 | 5.6 | Computing 42%, waiting within a task 37%, sending 12% | More work: 1.8 times the CPU |
| **Third close:** taps | 4.3 | 2.4 | 2.7 | 3.2 | Computing 34%, sending 30%, host 21%, waiting for nodes 9% | Its host took 35% |
| Counting, 113 workers | | 1.8 | 2.5 | 3.0 | No work 39%, waiting for a tap's bytes or a carry 19%, computing 18%, sending 15% | They waited for the last taps |
| Adding, 114 workers | | 3.7 | 4.0 | 4.2 | Computing 48%, no work 31%, waiting for reads 7%, sending 6% | More work: 1.6 times the CPU |
| **2,000 packets a tap:** adding, from 1.0 | 2.7 | 1.7 | 1.9 | 2.5 | No work 53%, computing 35% | Its host took 65% |
| **Coordinator and 1% killed:** taps | 5.2 | 2.8 | 2.9 | 3.1 | Computing 31%, sending 27%, host 21%, waiting for nodes 19% | Its host took 29% |
| Then adding | | 3.8 | 4.0 | 5.0 | Computing 45%, no work 30% | More work: 2.1 times the CPU |

In the third close a shard took 0.5 s, and 1.0 for the slowest 1%. A task of adding took 0.13 and 0.7. Bytes could be read 29 s after the first publication, with two more closes between.
**So a close on these machines takes 2.6 floors, and 3.4 straight after a backlog.** The taps' cores are busy or taken for 85% of an upload.

## After: 2,000 nodes, at `0e41a06b`

The machines and the backlog were as in the first run. Ten ordinary closes followed, about 5 s apart. **Every answer and all 293 million cells were right,** and no sound node was called down.
The floor was 2.3 s, and the median tap's 1.7. The first run's were 3.1 and 1.8, so its slowest tap was slower and the others were alike.

| Seconds | `86c66224` | `4a62e145` | `0e41a06b` | Mark, by the last floor |
| --- | --- | --- | --- | --- |
| Backlog | 150 | 123 | 88 | |
| Close straight after it | 9.6 | 8.0 | **6.4** | 4.6 |
| Close: median (worst) | 9.4 (9.6) of three | 7.8 (8.0) of three | **6.0 (7.6)** of ten | 4.5 |
| 2,000 packets a tap | 3.8 | 2.4 | **1.5; 2.9** | 1 |
| Coordinator and 1% killed | 12.4 | 14.8 | 7.5 | 8.5 |
| Its zone paused | 17.5 | 15.2 | **14.8** | 8.5 |
| 1% of the nodes beside nine busy loops each | | | 8.1 | 8.5 |
| Late scanner | 12.5 | 7.7 | **13.2** | 2 after the last acknowledgement |
| Beside 30 heavy readers | 11.6 | 8.3 | **7.0** | 5.4 |
| `verify`, with 2,041 readers | 20 | 5.5 | 11.9 | |

The ten closes took 6.4, 5.5, 6.5, 4.7, 4.7, 7.6, 5.5, 5.7, 6.3 and 6.2 s. **So the worst is 3.3 floors, and the aim of two is missed.** The best is 2.0.
The busy loops share a host of eight cores, so they slow their node less than tenfold. A close under `send --watch` was not run again.

| Seconds from the step's start | In all | Half | 90% | Last | Until the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| **Backlog:** taps | 88 | 68 | 80 | 88 | Computing 41%, sending 19%, idle 16%, waiting for nodes 15%, host 9% | A slower machine: 1.3 times the CPU |
| **Close after it:** taps | 6.4 | 3.3 | 3.6 | 4.5 | Computing 27%, waiting for nodes 27%, sending 23%, host 15% | Waiting for nodes |
| Then adding, 408 workers | | 5.4 | 5.8 | 6.3 | Computing 32%, no work 32%, sending 16%, waiting for reads 9% | A slower machine |
| **The worst close:** taps | 7.6 | 3.0 | 3.2 | 4.0 | Computing 29%, sending 25%, waiting for nodes 20%, host 17% | Waiting for nodes |
| Counting, 539 workers | | 2.0 | 2.7 | 3.3 | No work 30%, computing 28%, sending 22%, waiting for a tap's bytes or a carry 11% | They waited for the last taps |
| Adding, 476 workers | | 4.8 | 6.8 | 7.5 | No work 55%, computing 21%, waiting for reads 9%, sending 8% | One band, whose last node's host took 69% |
| **2,000 packets a tap:** taps | 1.5 | 0.6 | 0.7 | 0.8 | Waiting for nodes 58%, computing 36% | 1.4 times the CPU |
| Then adding, 394 workers | | 1.2 | 1.3 | 1.4 | No work 72%, computing 15% | More work |
| **Coordinator and 1% killed:** taps | 7.5 | 4.1 | 4.2 | 4.3 | Waiting for nodes 44% | All waited for the new coordinator |
| Then adding | | 5.2 | 7.1 | 7.4 | No work 58%, computing 22% | More work: 1.6 times the CPU |
| **Its zone paused:** taps | 14.8 | 7.0 | 9.8 | 10.6 | Waiting for nodes 41%, idle 23% | Waiting for nodes, 66% |
| Then adding | | 12.1 | 13.5 | 14.1 | No work 49%, computing 28% | Three levels in turn. Its host took 30% |
| **Late scanner:** adding from 3.0, 1,501 workers | 13.2 | 5.4 | 12.3 | 13.0 | No work 44%, computing 25%, waiting for reads 12% | Waiting for reads |

| Requests in the worst close | Count | Typical, s | Slowest 1% |
| --- | --- | --- | --- |
| A shard | 621 | 0.5 | 1.4 |
| Counting a piece | 483 | 0.5 | 1.4 |
| A task of adding | 937 | 0.35 | 2.0 |
| Reading a gatherer's sum | 9,444 | 0.06 | 2.0 |
| A copy of a tile | 1,659 | 0.011 | 0.09 |

## Old and new in turn, on one machine

Each ran three times on a fresh machine of 32 cores, where all nodes share one disk. Every answer and cell was right. Nothing was tuned on this seed or this shape.

    python -m bench.day local --nodes 24 --taps 6 --seed 41 --packets-each 1.2e7 --tile-cells 2e5 --backlog-from nodes --largest 1.2e7 \
        --steps "start floor:equal backlog close:equal wait:3 close:equal wait:3 close:power wait:3 close:scan bytes close:late close:equal:kill wait:8 close:equal:zone verify"

| Seconds, in the runs' order | `86c66224` | `920481b3` |
| --- | --- | --- |
| Floor | 0.6, 0.6, 0.9 | 0.7, 0.7, 0.9 |
| Backlog | 63, 64, 71 | 46, 47, 40 |
| Close straight after it | 14.3, 9.1, 6.8 | **9.4, 8.9, 17.6** |
| The next close | 6.5, 4.7, 6.5 | **6.1, 8.6, 9.2** |
| Close of unequal files | 10.5, 12.4, 9.2 | 4.4, 4.3, 4.5 |
| Late scanner | 6.7, 10.0, 6.9 | 5.7, 5.4, 6.6 |
| Then until bytes can be read | 9.7, 18.1, 9.3 | **25.9, 19.9, 27.3** |
| 2,000 packets a tap | 2.2, 1.7, 1.6 | 1.7, 1.4, 1.7 |
| Coordinator and 1% killed | 4.9, 6.9, 7.0 | 5.6, 4.7, 5.4 |
| Its zone paused | 7.5, 7.8, 8.4 | 7.2, 6.9, 8.0 |

**Here the first two closes gained nothing, and may have lost.** Their uploads took 4.7 to 8.4 s in the new runs, and mostly 3.3 to 5.3 in the old.
The bytes come later, since the table now stands still in each close. The whole list of steps took about 200 s in both.

To tell the disk from the code, the steps `start floor:equal backlog close:equal wait:3 close:equal bytes verify` ran again with `--dir /dev/shm`. The backlog's time is its files over their rate.

| Seconds in memory, in the runs' order | `86c66224` | `c5a8843d` |
| --- | --- | --- |
| Backlog | 23, 20, 22 | 12, 13, 11 |
| The slower of the two closes | 11.0, 9.3, 6.7 | **11.7, 11.1, 10.6** |
| The longer wait after a last acknowledgement | 1.3, 3.6, 4.2 | **8.3, 6.7, 7.9** |
| The quicker close | 5.3, 4.4, 5.0 | 3.4, 3.7, 3.0 |
| The slower of their uploads | 9.6, 5.7, 3.5 | 3.4, 4.4, 2.7 |
| Then until bytes can be read | 10.0, 7.7, 12.1 | 16.4, 13.6, 12.0 |
| CPU of the whole run | 1,620, 1,310, 1,370 | 1,380, 1,360, 1,180 |

Without the disk the uploads are no slower, and nor is the quicker close, so we put those losses down to the shared disk. The longer round remains. The backlog is acknowledged about 10 s sooner for the same CPU, so the close after it has more left to add.
From the backlog's start to the end of the slower close, the old code took 29 to 34 s and the new 21 to 24.

## What stands in the way

- **The upload alone takes 1.6 floors.** The last acknowledgement came at 3.2 to 4.5 s, and at 3.6 in the median. That leaves a second for the round and the reader. A tap's core is busy or taken for about 70% of its upload, and [its start and commit](upload-at-full-size.md#what-stands-in-the-way) take 0.3 floors.
- **A round waits for its slowest band.** In the ten closes the median band had added its cells after 0.6 to 1.0 s, and the slowest after 0.8 to 3.2. In three of them, storing the last pages then took 0.7 to 0.9 s more. In two, the last node's host took 65 and 69% of its time.
  [Twins and deputies](warm-rounds.md) held the model's worst round to 1.7 s, and the real one took 3.3. So the model lacks something, which we have not found.
- **Only a fifth of the workers add.** A day that grows by closes keeps its nine bands, whose connections are open. The scanner's close then cut 46, and paid for all of that at once: its slow tasks computed for 69 s in all, and mostly waited for reads, for up to 7.5 s each.
  That close is slower than halfway, and no faster than before. We take the cause to be new connections and the gatherers' queues, but didn't trace it.
- **A lost zone makes each tap [send most of its file again](faults-at-the-peak.md).** The median tap was done at 7.0 s. Why the last tenth took until 10.6 is not known.
- **The coordinator is nearly full in a backlog of small files,** at 131 a second on 0.87 of a core. That is 6.6 ms a file, where the mark is 2 ([details](coordinator-at-full-size.md)).
- **Where nodes share a disk, the closes after a backlog take about ten floors,** as the table above shows.
- **A full day was not run again,** since that takes 500 machines. The 130 nodes above stand in for it.
