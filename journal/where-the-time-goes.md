# Where the time goes

## The questions

On one machine the nodes share cores, a disk and a free network, so it can't say whether a machine computes, sends or waits, nor why the last ones are last. These need separate machines:

1. **What do a backlog, a close and the wait for bytes spend their time on?** The standard run, of 219 nodes and 40 taps, is the smallest with a full close's uploads and a full share of a day on each node.
2. **Do 2,000 nodes take a full day's files and close?** At four nodes to a core that needs 500 cores.
3. **What does a full day of 60 billion packets take,** once what those two show has been mended?

## The method

`python -m bench.day judge FILE --phases N` prints the rows. Each machine reads its kernel's counters ten times a second.
*Computing* is the CPU of its node and its sender. *Sending* is the rest of its CPU, which is the kernel's network and the tunnel that these machines talk through. *Host* is time that the hypervisor took. Idle time is named after the requests that the node had under way.
All runs are single ones, with TLS, syncs and all copies on. Machines differ up to twofold, and each run had other machines.

**A close's limit** is the floor: the same 40 files go once through TLS to machines that only write and sync them.
**A backlog's limit** is counted from the floor's CPU. There a packet cost its tap 230 ns and its receivers 190 more than when idle. With parity that is 630 ns, and counting's roofline adds 185. The hosts took 12%, so a worker's 113 million packets need about 105 s.

## Before: the standard run, at `3a07b8c3`

It had 214 one-core workers, 24.9 billion packets and 1.14 billion cells. Every answer was right. It is two fifths of a full day, with a full share on each node.

| Seconds from the step's start | Limit | Half | 90% | Last | Until the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| **Backlog,** 214 senders | 105 | 308 | 350 | 364 | Computing 44%, sending 25%, host 12%, waiting 15%, disk under 1.5% | Nothing of their own: all were busy to the end |
| **Close after it:** 40 taps | 1.55 | 4.6 | 5.7 | 5.8 | Waiting for nodes 48%, computing 18%, sending 13% | The workers were 79% busy with the backlog's round |
| Then adding | | 13.1 | 13.8 | 14.3 | Computing 44%, sending 17%, no work 14% | All waited 5.5 s for that round |
| Then bytes | | 19.3 | 19.8 | 20.6 | **No work 51%,** computing 25%, sending 12% | More work: 1.5 times the CPU |
| **Ordinary close:** 40 taps | 1.55 | 2.7 | 3.0 | 3.7 | Computing 30%, sending 24%, waiting for nodes 21%, host 16% | Its host took 45% of the last tap |
| Counting, 213 workers | | 2.2 | 2.7 | 3.7 | Computing 29%, no work 23%, waiting for a tap's bytes or a carry 18%, sending 17% | They waited for the last taps |
| Adding | | 4.3 | 4.4 | 4.6 | No work 35%, computing 34%, sending 12% | 1.3 times the CPU, and a third taken by its host |
| **Late scanner:** adding, from 3.6 | | 5.0 | 5.6 | 6.6 | No work 43%, computing 29%, sending 11% | More work: 3.6 times the CPU |

| Requests in the backlog | Count | Typical, s | Slowest 1% |
| --- | --- | --- | --- |
| A shard | 84,620 | 0.5 | 4 |
| Counting a piece | 58,532 | 0.7 | 4 |
| A task of adding | 85,108 | 1 | 5.7 |
| Reading slices | 709,730 | 0.02 to 0.04 | 0.5 to 0.7 |
| A copy of a tile | 167,745 | 0.04 | 0.7 |

So **a backlog is busy, and needs less to do; an ordinary close waits, for its taps and for the chain of carries; and bytes and a late scanner have a tail.** One service's bytes took 13 s, of which one node's job took 11.

## Before: 2,000 nodes, at `96ab315e`

They shared 63 hosts of eight cores, and took 11,517 files with the usual pieces, shrunk to 600 million packets. A host's shares of time can't be told apart by node here.

| Seconds | Half | 90% | Last | |
| --- | --- | --- | --- | --- |
| Backlog | 29 | 38 | 47 | 244 files a second, on 0.78 of the coordinator's core. No node was called down |
| Close straight after: taps | 4.6 | 5.6 | 7.4 | |
| Then adding | 92 | 93 | 95 | **2.77 million reads** of a few kB, and 707 warnings of leaves made again |
| Close with the coordinator and 1% killed: taps | 5.6 | 6.3 | 6.7 | Just the 20 killed workers were called down |
| Then adding | 9.8 | 10.7 | 12.2 | The last one's host took 58% |

Those were the first closes of 2,000 nodes since release 0.6.0, and their answers and the bytes were right. Two things broke:

- **The round's calls grew with bands times holders times hours.** That is no tail: half of the nodes ended within 3 s of the last.
- **`verify` failed, since 2,041 readers at once starved the coordinator.** 1,711 gave up after 30 s. Each reader that hears nothing asks all five control nodes, and each of those passed on every call by itself, on a new TLS connection. They served 29,590 calls, and the typical one ran into its limit of 5 s.
  Now a node's readers of the same thing share one call (`server/convoys.py`). A cache would have been simpler, but a reader could then miss a publication that it had been told of.

## What was changed

[The table's steps and the rounds](table-steps.md), [the upload](slow-taps-and-the-chain.md), [a packet's cost](one-pile.md), [the sharing of scans](sharing-scans.md) and [batches](coordinator-batches.md) each have their own gains.

## After: a full day, at `9309925d`

A cluster of 546 machines was refused on 2027-01-10, as any over 500 had been the day before. So 454 one-core workers took the day, each with 2.2 times the share that it would have among 1,000. **Nothing here shows 1,000 machines.**
It ended with 62.0 billion packets in 2.21 billion cells, and every tile was right. The judge still failed the run, since three of 30 heavy readers gave up.

These machines were slower than the standard run's. The median tap's floor was 1.6 s against 1.2, and the slowest's 3.0 against 1.55. By the median, the backlog's limit is about 165 s. Above 256 machines, their network also delays a first packet to a peer, by up to seconds.

| Seconds from the step's start | Limit | Half | 90% | Last | Until the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| **Backlog,** 454 senders | 165 | 427 | 458 | 615 | Computing 36%, sending 25%, host 14%, waiting 23%, disk under 1.5% | A slower machine. The last lost 30% to its host and 40% to its network, and had to send as much as the others |
| **Close after it,** 9.3 in all: 40 taps | 3.0 | 3.4 | 4.1 | 5.0 | Computing 29%, sending 22%, waiting for nodes 20%, host 16% | Its host took 39% |
| Then adding | | 6.4 | 7.2 | 8.0 | Idle 65%, while the table stood still. Computing 15%, sending 10% | 1.6 times the CPU |
| Then bytes | | 132 | 136 | 153 | No work 39%, computing 32%, sending 14% | The table had only a fifth of the day when the close came |
| **Ordinary close,** 8.0 in all: 40 taps | 3.0 | 3.2 | 4.2 | 4.5 | Computing 27%, sending 22%, host 16%, waiting for nodes 15% | A slower machine: twice as slow in a fixed loop |
| Counting, 385 workers | | 2.4 | 3.4 | 4.3 | No work 36%, computing 18%, waiting for a tap's bytes or a carry 18%, sending 15% | They waited for the last taps |
| Adding | | 5.7 | 6.0 | 6.9 | **No work 49%,** computing 19%, sending 11% | Waiting for others: the last had no work for 61% of the time |
| **Late scanner:** adding, from 5.7 | | 7.7 | 9.1 | 10.6 | No work 49%, computing 20%, sending 11% | 2.3 times the CPU, on a slow machine whose host took 38% |
| **Coordinator and 1% killed,** 11.8 in all: 40 taps | 3.0 | 5.8 | 5.9 | 6.0 | Waiting for nodes 50%, computing 22% | All waited for the new coordinator |
| Then adding | | 8.0 | 9.1 | 10.1 | No work 58%, computing 13% | Waiting for others |
| **Beside 30 heavy readers,** 42 in all: 40 taps | 3.0 | 8.3 | 10.3 | 14.3 | Waiting for nodes 55% | The workers computed and sent for 66% of the time, mostly for questions |
| Then adding | | 29 | 34 | 40 | Computing 30%, waiting within questions 27%, sending 15% | More work: twice the CPU |

| Requests in the backlog | Count | Typical, s | Slowest 1% |
| --- | --- | --- | --- |
| A shard | 215,321 | 1 | 8 |
| Counting a piece | 161,166 | 1.4 | 5.7 |
| A task of adding | 70,020 | 2 | 11 |
| Reading slices | 969,057 | 0.03 to 0.09 | 1 to 1.4 |
| A copy of a tile | 114,310 | 0.04 | 1 |

The backlog took 3.7 times its limit, and its 90% took 2.8. An ordinary close took 2.5 to 3.3 times its limit.
The close after the backlog met its target, but the backlog's last sender had given the rounds 150 s to catch up. So it doesn't show a close that inherits a debt.
About 30 slow holders fell silent early in the backlog. Making their leaves again held up one round for five minutes, and the table with it. [That has been changed](table-steps.md) since.

## After: 2,000 nodes, at `a1c484f2`

The set-up was as before, on other hosts. **Every answer was right, and so was every tile,** which 2,041 readers fetched at once in 8 s.

| Seconds | Before | After | Target |
| --- | --- | --- | --- |
| Backlog of 11,517 files | 47 | 54 | |
| Close straight after it | 96 | 57 | 15 |
| Its reads of slices, in millions | 3.1 | 1.3 | |
| Close with the coordinator and 1% killed | 12.7 | 10.8 | |
| Then bytes | 20 | 13 | 10 |
| Sound nodes called down | 0 | 3 | 0 |
| The most memory of a control node, MiB | 1,293 | 1,792, under those readers | |

## After: the standard run again

The full day's machines were too different to show what the changes gained, and came before the mends for silent holders, crowds and `hunt`. So the standard run was repeated.

It ran at `3dceb273`, and ended with 27.4 billion packets in 1.2 billion cells. Every tile and every checked answer was right; two of the heavy readers' three kinds of question are not checked.
**These machines were slower again,** and some lacked AVX-512: the floor was 2.21 s against 1.55, and a packet cost its sender 236 ns against 184. So the columns don't show what the changes gained, unless the difference is large.

| Seconds | Before, floor 1.55 | After, floor 2.21 | Target, after |
| --- | --- | --- | --- |
| Backlog: half, 90%, last | 308, 350, 364 | 320, 339, 352 | |
| Its reads of slices; copies of tiles, in thousands | 710; 168 | 285; 73 | |
| Close straight after it | 14.8 | 18.0 | 8.7 |
| Then bytes | 21 | 47 | 10 |
| Ordinary closes | 4.7; 5.0 | 5.4 to 6.9 in ten, median 6.1 | 4.4 |
| The same, in floors | 3.0; 3.2 | 2.4 to 3.1 | 2.0 |
| After their last acknowledgement | 1.2; 1.3 | 1.05 to 1.44 | 1 |
| The same with 2,000 packets a tap; a late scanner | 0.85; 3.7 | 0.91; 2.9 | 0.7; 2 |
| Under `send --watch` | | 1.8 | 2 |
| Coordinator and 1% killed; paused | | 8.0; 11.3 | 8.4 |
| Beside 30 heavy readers | | 11.2, and none gave up | 5.2 |
| One service's bytes | 13 to 14 | 5.4 to 7.4 | |
| `hunt`, with no earlier day | 22 | 24 | 5 |
| `stats` and `seen` of 5,000 addresses; the scanner's `host` | 3.7, 2.1; 2.7 | 2.8, 2.5; 2.6 | 3; 1 |
| A worker's peak memory, MiB | 1,025 | 1,061 | 1,024 |

| Seconds from the step's start | Half | 90% | Last | Until the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| **Backlog,** whose limit is 135 to 160 here | 320 | 339 | 352 | Computing 49%, sending 27%, host 16%, waiting 6% | Nothing of their own |
| **Close after it:** taps | 6.6 | 8.4 | 9.1 | Waiting for nodes 47%, computing 16%, sending 13% | The backlog's last round ran for 11 s of the close |
| Then adding | 15.8 | 16.4 | 17.1 | No work 35%, computing 29%, sending 14% | Waiting for others. The round had 271 files, and three levels |
| Then bytes | 44 | 46 | 48 | No work 44%, computing 34%, sending 12% | Two steps ran in turn, each level waiting for its slowest |
| **Ordinary close:** taps | 3.8 | 4.3 | 4.6 | Computing 28%, waiting for nodes 24%, sending 23%, host 14% | 1.3 times the CPU, and its host took 28% |
| Counting | 2.9 | 3.8 | 4.7 | Computing 31%, sending 20%, waiting for a tap's bytes or a carry 20%, no work 17% | Waiting for carries |
| Adding | 5.2 | 5.3 | 5.5 | Computing 38%, no work 34%, sending 12% | More work: 1.8 times the CPU |

## In turn with 0.9.0, on one machine

`python -m bench.day local --nodes 20 --taps 8 --packets-each 6e6 --backlog-from nodes --file-packets 2.6e6` ran three times for each, on 32 quiet cores with one disk, which decides most of these times. Every answer was right.

| Seconds | 0.9.0 | `ed4e6a52` |
| --- | --- | --- |
| Backlog | 12.6; 22.8; 10.3 | 10.7; 21.8; 10.4 |
| Close straight after it | 12.2; 7.7; 12.1 | 8.1; 4.9; 6.5 |
| Of that, after the last acknowledgement | 0.5; 0.7; 0.5 | 4.7; 2.2; 4.7 |
| Then bytes | 13.2; 9.9; 11.9 | 5.2; 4.5; 6.3 |
| An ordinary close | 5.3; 7.6; 4.8 | 5.2; 4.0; 5.3 |

In the second run of the new code the coordinator changed during the backlog, with no fault made. That backlog was as slow as 0.9.0's before it, so a stalled disk is the guess.

## What stands in the way

- **A backlog, at 2.2 to 2.6 times its limit, is now bound by the cores:** workers wait for 6% of the time. A packet costs a node 1,280 ns, against a roofline of 185, and the machine's network 800 more, for the 93 bytes that it moves. [Over half of the node's part](one-pile.md) is requests, copies and TLS.
- **An ordinary close is its upload,** which takes twice the floor. A one-core tap sends 1.5 times its file, and waits a quarter of its time for nodes that count while they receive. [The changes to it](slow-taps-and-the-chain.md) were projected to gain 15%. They show less: its slowest acknowledgement took 2.0 to 2.5 floors, against 2.1 and 2.4.
- **A close after a backlog still inherits a round.** Beside uploads a round took 46 to 82 s, so a close nearly always finds one running, and then adds the files that came meanwhile. Holding uploads for the rounds [ended that](table-at-scale.md), for a quarter of the backlog's speed. The present rule takes the other side of that trade.
- **Bytes after a backlog wait for barriers.** Workers have no work for 44% of that time, since a step's own sums take 10 to 15 s and then each level waits for its slowest.
- **A first `hunt` reads every row,** which is [about 7 s](hunt-scans.md) of each node's time (modelled). Only a profile that is stored with the day would reach 5 s.
- **On 2,000 nodes** [the cause of the 57 s](two-thousand-nodes.md) has been changed since, and projects to 20 to 25 s. That has not been run.
- **With 300 live taps,** the workers are idle and [appends queue at the coordinator](large-site.md#where-the-second-runs-time-went), which has its own table.
