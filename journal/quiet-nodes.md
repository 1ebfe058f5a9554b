# What a close waits for when a node is paused or slow

**Problem.** On 48 local nodes with small files, a close took about 1 s. With the coordinator and a holder killed it took 3 to 4 s, and with them paused 6 to 8.
We had guessed that the round was waiting. The logs showed an upload instead:

| Seconds | Event |
| --- | --- |
| 0.5 | The pause |
| 2.8 | Another control node takes over. It has heard from nobody, so it counts every node's silence from now |
| 5.9 | The holder is found down, after three pulses that each wait a second for it |
| 6.6 | The sender's next probe fails, it asks who is down, and sends the file elsewhere |

With a zone paused, tasks likewise waited until 4.2 s for partials that had only one copy.

| Option | Why not |
| --- | --- |
| Call a node down sooner | Being down has a price: its uploads are aborted, its lines cut, and an audit starts. Busy one-core machines are often silent for a second or two |
| Let the sender leave on its own evidence | A tap on a thin, full link fails its probes too, and would never finish a file |
| Have each node remember who kept it waiting | Every pair would pay a second to find out, in each step |
| Count a new coordinator's silences from before it took over | Gains one second, and only after a failover |
| **Tell everyone who missed the last pulse, and use that only where a mistake is cheap** | Chosen |

A *quiet* node is asked last for reads, copies, tasks and uploads. A read from it is given up after 1.5 s of silence. A sender leaves it once its own probes have failed for 2.5 s,
which is as much evidence as being down needs.

| One run each, on a busy machine, s | Before | After |
| --- | --- | --- |
| Coordinator and holder paused | 6.1, 7.2, 7.2, 8.2 | 4.8, 4.9, 5.2, 5.4 |
| A zone paused | 3.6, 6.4 | 2.3, 4.3 |
| The same two killed | 3.0, 4.2 | 3.2, 3.3 |

What is left is the failover, 2.3 s, and the new coordinator's first pulse, which must end before it may answer.

## Slow machines

Three machines at a tenth of their speed made closes on 64 separate machines take 29.5, 21.1 and 22.6 s, where others took 13 to 20. They got no uploads, but each still took a stripe of every upload in its group.
Crawling nodes are now listed as quiet too. Two such closes on another 64 machines then took 17.4 and 26.9 s, against 15.6 to 17.5 without them. So it doesn't always help, and we didn't find why.
On 275 machines it took 14.2 s, against 11.8 to 15.8.
