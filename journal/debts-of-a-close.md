# A close beside what the cluster owes

**The problem.** A close should cost the same whatever else is under way. [After a full day's backlog](full-size-close.md) on 454 workers it took 53.5 s, where an ordinary one took 5.9 and the floor was 2.2.
Its uploads were held for 25 s behind a round of the backlog, and the backlog's last 1,437 files then took a round of their own. On 2,000 nodes a table's step went on beside the uploads, and on the 454 a worker's memory reached 1,148 MiB.

**The decision.** Whatever can wait stops at a close's first sign, even amid a task. Whatever the close must wait for is treated as its own. Every such wait comes out of a credit.

## All changes together

These are single runs on the same 130 machines, each worker with a full day's share, and with 12 taps. The floor was 1.7 s.

| | `86c66224` | `5dc84339` |
| --- | --- | --- |
| Backlog, s | 379 | 375 |
| Close straight after it, s | 18.7 | 5.7 |
| The next closes, s | 23.4 | 4.6, 4.3 |
| Largest worker's peak, MiB | 1,122 | 926 |
| From the first publication until bytes can be read, s | Not run | 29, with two more closes between |

**Not all of that gain need be theirs.** The newer commit also has other work on uploads and rounds. And the older one's closes were counted on only 38 and 57 workers, against 111, for a cause that we didn't trace.

## Each change by itself

Each was switched off in turn, in `python -m bench.day local` on a crowded machine, with its data in memory. Every answer was right.

**Beside a table's step.** Six nodes on four cores published 24 million packets, and three taps closed again 2 s later. Each row has two runs.

| | The close, s | Nodes' CPU for each of its packets, ns |
| --- | --- | --- |
| **As it is** | 1.39, 1.30 | 2,061; 1,850 |
| The table shares the rounds' thread, and stops only between computations | 1.88, 1.84 | 2,528; 2,556 |
| A published day's table goes on beside a close's uploads | 2.06, 2.28 | 3,067; 3,917 |

**Straight after a backlog.** Nine nodes on three or four cores sent 36 million packets, with `--tile-cells 1e5`, and five open uploads counted as a backlog.

| | Backlog, s | The close, s | What else showed |
| --- | --- | --- | --- |
| **As it is** | 17.9 to 23.7, in five | 3.1 to 6.4 | The first round took 3.8 to 5.4 s |
| A node takes shards amid its tasks of a large round | 17.4 to 25.1, in four | 4.2 to 5.9 | It took 5.2 to 7.4 s, for a few more files |
| A close's own shards are held too | 19.6, 17.7 | 4.4, 4.1 | |
| Other work goes on while a close waits for an inherited round | 21.4, 18.4 | 4.5, 4.7 | |
| Rounds rest until half a step waits, and not a whole one | 33.5, 27.2 | 5.9, 4.7 | Seven and six rounds before the close, against three or four |

**So none of these four shows a gain for the close by itself.** That close depends on how much is owed when the backlog ends, which is chance, and nodes that share cores can't show an idle one.
The second and third apply only to a close that meets a large round, as on the 454 workers. On the 130 it met a small one. Tests show that each does what it is meant to.

| Other change | Its gain alone |
| --- | --- |
| [A round that a close inherits loses its patience](bugs/Q1202.md) | Simulated: 27 s became 2.2 beside a stalled worker, and 178 became 18 beside a silent holder |
| A large node gives back the pages of its TLS read buffers | 50 MiB for 200 connections, in its test. Workers had a median of 459 at their peak, so up to 115 MiB (calculated) |
| A sweep gives way as a whole, in every role | Not measured alone. On 2,000 nodes a close beside 30 heavy readers went from 11.6 s to 8.3, while ordinary ones went from about 9 to between 6 and 8 |
| A backlog's uploads are no sign of a close, so the table goes on beside its last sender | Not measured alone. On the 130 the table had 2,866 of 3,277 files at the close |
| A day that stays behind has all that it lacks added in one round | Not measured alone |
| A table's step stops going through its receipts on the coordinator | Not measured |
| The first sign sends a heartbeat at once, and quiet time refills the credit four times as fast | Not measured alone. On the 130, each of the three closes in a row found credit |

## What it costs

- **The backlog** took as long as before on the 130 machines. Its rounds still took 20 to 40 s each, one after another, so putting them before new shards has not made them quick.
- **Bytes come later by the length of each close,** since the table stands still for it.
- **Quick questions were made to wait,** which was [a bug](bugs/Q1201.md). After its fix, a local close beside 30 heavy readers took 2.5 and 2.1 s, against 2.0 and 2.6 before. That has not been run at size.
- **Nothing waits for ever,** once [one unbounded wait](bugs/Q1203.md) had been removed. Signs that never stop leave other work half of the time, and closes with short pauses a fifth. A node's own rounds leave the table the same shares of what remains. Only the indexes, which are a cache, wait for all of a backlog or an awaited round.

## What stands in the way

On the 130 machines the close after the backlog took 3.4 floors, and a later one 2.6. **So the backlog adds 1.4 s, and the rest of the gap is an ordinary close's.**

- **The last round of the backlog ran beside the uploads.** It had 37 files, took 5.2 s, and ended as the close's own began. The last acknowledgement came 0.6 s later than in the third close, though that tap's host was also slow. A round's cost follows the day's tiles far more than its files: 64 files took 12.6 s, and 239 took 20.
- **The close's own round took 1.8 s against 1.0.** We didn't trace why.
- **A backlog that ends at once leaves more.** Here the senders ended over 30 s, in which the rounds caught up. Up to a step may rest and another be under way, which is about 4 s of each core for each. That was not run at size.
- **The holds are advice.** A small file's sender never asks whether a node is ready, and nor does a near sender with several cores on six nodes or fewer. In the first 15 s a backlog may also pass for a close.
- **A table's reads that have begun go on** into a close, as does a lead's planning. On 2,000 nodes those reads are up to 90,000 calls, or about half a second of every core (calculated). Reading a few holders at a time would stop them sooner, but would slow every step beside a backlog. It was not built.
- **The tiles seem to have had no indexes** in the closes on the 130 machines. Even the one of 2,000 packets a tap had each worker read about 70 MB, for 0.24 s of CPU. Local runs do make them. Indexes need two reserves free, which is 8 GiB, and those disks of 32 GiB held about 19 GB beside the system. That is a guess, since no report has their free room.
