# From the last acknowledgement to the answers

**Problem.** The aim is one second. With [additions](additions.md) a close's arithmetic is about 0.13 s on each of 120 one-core machines, yet the round still took 2 s.

**Method.** `experiments.traced` recorded every call of closes on separate machines. `experiments.close_hops` repeats a close on loopback with as many cells for each node.
That machine was shared and heavily loaded, so its counts are exact, its CPU times are rough, and its wall times say little.

## The hops

A close of 40 equal files on 120 machines, with all the steps below but the last two rows of the next table. The least is projected from 12 ns of CPU for each byte moved, the measured computing, and even shares.

| Hop | For each node | Took, s | Least, s |
| --- | --- | --- | --- |
| Plan, and send the bands to their leads | | 0.09 | 0.02 |
| Level 1: gather the leaves | 21 slices and 4.9 MB, all pushed already; 30 ms of adding | 0.13 to 0.20 | 0.04 |
| Level 2: add to the hour and the day | 34 reads and 4.8 MB; 5.7 MB of copies; 0.1 s of computing; 0.6 handshakes | 1.1 | 0.25 |
| Join, check, and write the pages and the manifest | | 0.06 to 0.08 | 0.03 |
| A new client's answers | | 0.1 to 0.2 | |

Four such rounds took 1.1 to 1.45 s, so **the aim is missed by about half a second**. In level 2 the median node ends after 0.55 s and the last after 1.1.
The last ones fetch or store up to twice the mean, and a node that both sends and receives copies does all of it on one core.

## The steps

| Step | Measured by itself |
| --- | --- |
| Push each leaf's slices to the workers that will gather them | On 67 local nodes, level 1 fetches nothing instead of 13 slices and 2.9 MB. Its median task takes 75 and 89 ms against 190 and 200, and it ends after 0.19 and 0.30 s against 0.33 and 0.42 |
| One call for the hour and the day, with the hour cut where the day changes hands; tiles stay with their makers; connections for copies are kept | Locally 41 reads instead of 81, 5.1 MB instead of 8.3, no handshakes instead of 6.6, and 0.39 s of CPU instead of 0.60 to 0.68. On 120 machines level 2 went from 1.7 s to 0.8 to 1.1. These three were not timed apart |
| Open a team's connections when its first slice comes | Not timed alone. A round on cold connections made 47 handshakes a node, and used about twice the CPU |
| At most two reads at once from one holder | A local rebuild made 81 handshakes a node instead of 233 |

**Pushing is the smaller step**, which I had expected to be the larger. It moves bytes out of the round, but the first level is a small part of it.
It needs no agreement: heartbeats carry the bands of the day's last round, the page keeps them so that the next round prefers them, and a slice is filed under its leaf's immutable name.
A wrong guess only wastes the push. That happens after a change of coordinator, when skew moves the bands, and in rounds of few leaves. A cluster of one team pushes nothing, since there each node gathers its own leaves.

**Wrong guesses.**

- I first put a level between the two, which added the partials up once for both periods. It cost a barrier and as many bytes as it saved. It now runs only where tiles lie scattered.
- The first trace showed level 1 fetching from a neighbour. A position was rounded down twice, so each worker gathered the next one's leaves.
- Cutting the hour by who really holds the day's tiles made its bytes depend on which attempt had won earlier. `test_retries.py` caught that. The cuts now go by weight alone.

[The last second](last-second.md) goes on from here.

## Failures

A leaf has one copy, so a round no longer waits 8 s for a silent holder. It counts the piece again at once, and a lead reuses the results of tasks whose inputs are the same.
On six local nodes, a round whose leaf's holder had just been killed took 0.14 s, and 3.1 s if it was paused. On 120 machines the counting adds 1.1 to 1.2 s.

## Background rounds

They used to wait for uploads, for up to five minutes in a backlog, and to rest five times as long as they had run. Now one starts every four seconds.
In two runs on 120 machines, the round of the close that followed a backlog took 1.1 and 1.4 s. Rounds in mid-backlog took up to 16 s, and a close at such a moment was not timed. The price is that a backlog pays for its rounds as it goes.

## Readers

Wide scans had one queue, and took whatever share of a core the kernel gave their thread. Now a scan that reads more than a few rows rests nine times as long as it ran, while the node counts or adds.
Narrow scans have a queue of their own. I didn't lower the scan threads' priority instead, since a starved thread may be holding the interpreter's lock.

On six local nodes, each pinned to a core, with eight readers that scan the whole day. Seconds from the request to the answers, in three closes each; the day grew from line to line:

| | |
| --- | --- |
| No readers | 0.58, 0.81, 0.95 |
| Readers give way | 2.04, 1.32, 1.59 |
| They don't | 2.81, 2.13, 2.38 |
| No readers | 1.09, 0.95, 1.25 |
| Readers give way | 1.18, 1.23, 1.37 |

On 120 machines, one close under 30 readers took 9.0 s against 7.5, and its round 2.3 s against 1.3. That is a fifth more for the close, with nothing to spare.
