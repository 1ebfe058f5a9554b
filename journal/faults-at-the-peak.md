# A close whose nodes fail at its peak

## The problem

The aim is a plain close's target and 4 s more, which is about 8.5 s on 2,000 nodes. [At `86c66224`](full-size-close.md) a close took 12.4 s there with the coordinator and 1% of the nodes killed, and 17.5 s with its zone paused. Half of the taps' time went on waiting for the next coordinator.
A coordinator whose link was full made a close take 31 s on release 0.9.0 (K1053).

After the first changes below, a run at `4a62e145` took 14.8 and 15.2 s. The kill's round took 8.1 s, and one band made 1,986 attempts at 1,008 tasks.
**That run's traces were lost, so we don't know which wait it met.** We found three ways for a band to attempt nearly every task twice, and have a test for each. No later change has been run on separate machines.

## What changed

**The takeover**

| Change | Why, or what it gains by itself |
| --- | --- |
| Standbys call the coordinator four times a second (`control/nodes/pulse.py`) | They learnt of its loss from a heartbeat that was 1.6 s late |
| A term begins from the catalog that was loaded for its swap, and nodes keep an unchanged layout | It saves some 25 reads in turn |
| Standbys keep a large day's lists of receipts | A full day's are about 50 MB, which the first answer waited for |
| The first heartbeat passes over silent relays, and a copy leaves a node that has missed a heartbeat | 1.3 s for each paused relay |
| A coordinator whose machine fails two knocks is replaced if others find it late too, and loses etcd's lead | With a full link it went on committing. Its own member led, so its commits came before any swap |
| A standby does that once a minute at most | A load that follows the coordinator deposed 21 in a simulated minute, and now at most three |
| A term opens only once a heartbeat has left that names the silent nodes. A beat that misses a node is followed at once | The first recounts went to the paused holders themselves, and waited 1.6 and 2.4 s. On crowded hosts a node is down only after 12 s, so they would wait 10 |
| A recount waits up to 0.3 s for that heartbeat, if its node hasn't had it | One of eight had overtaken it, and waited 2.2 s |
| The nodes go on standing back while a term opens | Its first heartbeat let the indexes go on, and had every lead greet its team again |

**The round**

| Change | Why, or what it gains by itself |
| --- | --- |
| A silent node's leaves are made again from their receipt on | The round began that only at its start |
| A holder that can't be reached is read through its relay | On 459 machines, 21 of 22 bands waited for one |
| Tasks that may wait for a silent holder have calls of their own | Another task of the same call waited with them for 1.7 s |
| The tasks of workers that have only missed a heartbeat are shared out | The first idle worker took them all: four gatherers' tasks, and then all of an owner's tiles |
| The median of a level counts only once half of it has ended | When 10 of 100 tasks had ended quickly, all the other 90 were attempted again at 0.35 s |
| A gatherer's second attempt holds its partial too | Otherwise the lead didn't know which tiles gain nothing, and called every owner of a scanner's old row |
| If a gatherer's second attempt wins, the orders that were sent ahead are cancelled | They ran once the first attempt ended, so the owners added twice. The simulated kill's round went from 2.9 to 2.6 s, and the zone's gained nothing |
| An owner that asked for a partial too soon asks again | If its refusal came just after the partial, that was called lost. It was made again, and so were all the tasks that read it |

## The measurements

**123 nodes on one machine,** with `bench.day local`. Eight taps sent 14 MB each at 8 MB/s, in pieces of 1 MiB, to folders in memory. The machine was crowded. Each version ran once, and every answer was right.

| Seconds | `86c66224`: median upload; last; close | `ca54e858` | `df5ddde2` |
| --- | --- | --- | --- |
| No fault | 2.4; 2.5; 3.1 | 2.3; 2.5; 2.9 | 2.5; 2.5; 3.2 |
| Coordinator and two workers killed, twice | 3.1; 3.1; 4.1 and 2.8; 2.8; 3.8 | 2.6; 2.9; 4.1 and 2.5; 3.1; 3.7 | 2.5; 2.8; 3.8 and 2.9; 2.9; 4.0 |
| The same paused | 5.1; 5.1; 6.3 | 3.8; 4.1; 4.7 | 4.4; 4.4; 5.7 |
| Its zone paused, twice | 6.0; 6.8; 9.3 and 6.2; 6.8; 9.0 | 4.8; 6.3; 7.8 and 5.1; 5.6; 6.7 | 4.8; 5.3; 6.6 and 4.6; 5.1; 6.7 |

**Nine nodes in network namespaces,** with four small uploads a second, four watchers, and a small close every 5 s. Each fault lasted 14 s, and old and new ran three times, in turn. The new code was that of `014e135a` once, and of `b3069992` twice. A cell of uploads has 222 to 295 of them.
A slow disk adds 0.45 s to each of a node's syncs, and a slow link has 2 Mbit/s. With no fault a close took about 1 s. Every source's total was right.

| Seconds | Uploads at `86c66224`: median; slowest 1% | New | Each run's worst close, at `86c66224` | New |
| --- | --- | --- | --- | --- |
| Coordinator killed | 0.06; 2.0 | 0.07; 1.8 | 2.8, 2.3, 1.8 | 2.5, 2.5, 1.5 |
| Its zone cut off | 0.07; 3.3 | 0.10; 2.8 | 3.8, 4.3, 3.5 | 2.6, 3.7, 3.3 |
| A worker's link slow | 0.07; 3.4 | 0.10; 2.4 | 4.4, 1.4, 0.6 | 4.7, 1.2, 2.8 |
| A worker's disk slow, in one run | 0.07; 1.0 | 0.05; 4.4 | 2.8 | 1.1 |
| The coordinator's disk slow | 0.49; 5.3 | 0.16; 4.6 | 6.5, 3.4, 3.3 | 5.1, 1.9, 1.1 |
| The coordinator's link slow | 1.07; 9.3 | 0.10; 7.0 | 9.1, 11.9, 7.6 | 6.8, 7.7, 2.8 |

A slow CPU wasn't timed.

**2,000 workers in twelve processes,** as in `bench.coordinator`, with real control nodes and a day of 12,000 files. In one run the next term began 0.83 s after the kill. The 40 offers waited 1.8 s at the median and 2.0 at most, against 0.15 and 0.3 with no fault.

**69 simulated nodes,** with `experiments.close_with_faults`. Each cell is the mean of 24 closes, within about 0.2 s.

| Seconds: last upload; round | `86c66224` | `f0d2a8cb` | With `6259a36e` and `014e135a` | `df5ddde2` |
| --- | --- | --- | --- | --- |
| Coordinator and a tenth killed | 4.3; 2.8 | 3.5; 2.8 | 3.6; 2.9 | 3.5; 2.4 |
| Its zone paused | 8.0; 2.0 | 6.2; 2.6 | 6.2; 2.6 | 6.2; 2.3 |

**The simulation shows no gain from the five changes to the round in `6259a36e`.** Its teams have eight nodes, and it has no scanner's band. So only their tests and the traces speak for them.
Its zone's round is still slower than at `86c66224`. Without orders sent ahead, its rounds at `a8880e38` were 0.5 to 0.7 s quicker under faults, and 0.2 s without. It charges nothing for the files and threads that those orders save.

## What failed, and our mistakes

- We first simulated with tiles so small that every round counted as a backlog's. Its patience with a dead holder looked like the 8 s round, and wasn't.
- Eight seeds made the round's changes look 0.6 s worse. With 24, and the same slow nodes for each version, the difference was within the noise.
- A tap that counts a silent parity node against its zone gained nothing in 120 modelled uploads, so that was left out.
- The rule for a full link had no limit at first. Reading it again showed that the cause may be the coordinator's own load.

## What stands in the way

- **A lost zone costs a tap most of its file again.** Each stripe moves two shards and gains two more, after 1.25 s or more of silence. In the sender's model an upload of 3.1 s then takes 5.4. So with uploads of 4.2 s, 8.5 s leaves under 2 s for a round that has lost a third of its gatherers and indexes.
- **A term's first heartbeat takes a second if any node is silent,** and every answer waits for it. A shorter wait would call sound nodes quiet on crowded hosts. If the coordinator's member led etcd, its election comes first, and takes 1 to 2 s.
- **A new term costs its coordinator 0.8 s of CPU** before its first acknowledgement, at 2,000 nodes and without TLS. Its first round then works out the gaps of the whole day, for 0.85 s beside the leads.
- **A task that needs a dead node's leaf waits for all such leaves,** and for the slowest of their recounts. That made the simulation's longest rounds, of 4 to 6 s.
- **A full link was left after 4.6 and 5.3 s** in the two slower runs. The request for etcd's lead has to cross that link, but we didn't trace how long it took.
