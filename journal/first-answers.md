# A close's first answers, and the questions beside it

**The problems.** On 2,000 nodes a new client took 0.2 to 1.2 s for a total, two top lists, a row and a column. A close beside 30 analysts took 11.6 s, against 8.6 to 9.6 without.
[S1001](bugs/S1001.md) has the crowd that opens a day.

## The first answers

The work is a few milliseconds. The time goes to links that must be opened, each with a handshake and often a tunnel that has to wake. These are read from the code, for a version that nobody has read yet.

| In turn | Before | Now |
| --- | --- | --- |
| The client calls a control node, which asks the coordinator | New link | New link |
| The manifest | The control node opens a link to one of its holders | It comes with the coordinator's answer |
| The client calls a root | New link | New link |
| Top lists | A request, and the root opens a link to a holder | They came with the manifest |
| A row's list of tiles | The root opens a link to a holder | The band's relay reads it, over links that heartbeats keep open |
| The row | The root opens a link to a holder | The same |

So six new links in turn became two, where a tile lies in its band's team. The coordinator keeps the manifests and whole days' summaries of its last eight rounds, and never reads one for a reader.

A row was meant to go through its relay all along. But the reader sends only the lists that a row needs, and a root with one list led it itself. No test counted the links.
A crowded root still does so, since its links are soon open and a popular row would load one relay.

A small question also passes over quiet nodes. After a zone's pause it used to wait up to 1.5 s for a lead that was not yet called down.

| Not built | Why |
| --- | --- |
| Asking the first questions of the control node, whose link is open | A crowd's questions would then load the control nodes |
| A manifest without the hours' bands | It is compressed, and is sent once. Each question about an hour would gain a request |

## Questions beside a close

| Fault, from the code | Change |
| --- | --- |
| Each node judged by its own jobs whether it was in a crowd. Among 2,000, many leads and holders have one reader's jobs, and went on during the uploads | A job that gives way says so to the jobs that it sends |
| A scanner's row was small for its root and some leads. They held the turns of small questions while its holders stood back, and took that wait for lateness | A lead that finds a whole tile within the rows says so, and the root asks again as a wide question |
| An ordinary row across a tile's edge was wide for its holders, and would have waited for the close's own signs to end | A sweep is small or wide as a whole |
| A scan often has one best node. If that was called slow for a moment, the band failed and began again, until the reader gave up | The tile's other holders follow, and then the lead |

The last is our best guess at why three readers gave up on 459 nodes. We had no logs of that run, so it is not shown.

**One machine can't show the gain.** We ran 44 nodes with small tiles, and made each wide scan up to 120 ms dearer, so that 30 readers kept about 13 cores busy. Every answer was right.

| Code | Plain closes, s | Beside the readers | Scans' CPU in the close's first half second; in the rest |
| --- | --- | --- | --- |
| Before | 1.78; 1.78 | 2.42; 2.35 | 6.6, 6.3; 2.0, 4.4 |
| With the prompt heartbeat that tells of a close | 2.43; 2.00 | 2.40; 2.23 | 6.3, 7.7; 0.2, 0.2 |
| With these changes too | 1.74; 2.51 | 2.17; 2.97 | 6.8, 6.7; 0.1, 2.3 |

Those are single runs on a busy machine. In all of them the scans had stopped after a second, since each of 44 nodes is crowded. `tests/analysis/test_crowds.py` checks the queues, links and waits instead.

## What is left

- Scans go on until the first tap has its lease, about 0.4 s into a close, and a scan that is computing ends first.
- Each waiting job keeps a thread and a connection, and sends padding twice a second. A worker had about 17 jobs in the whole step on 2,000 nodes, so we left that.
