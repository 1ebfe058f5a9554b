# Why a close after a backlog took 57 s on 2,000 nodes

## The problem

2,000 nodes, four to a core, took 11,517 shrunken files in 54 s. The close straight after took 57 s, against a target of 15. Its one round had 6,837 new files, 33,195 leaves after the nodes' own sums, and 44 bands.
Its first level took 39 s. [We had expected](table-steps.md) one call from each band to each holder, which is 88,000. The nodes served 816,000 `read` and 480,000 `read-all` requests in that close.
That is near one call for each of the 1.46 million slices, so the joint calls saved almost nothing.

## The cause

Each worker of a team has a *seat*: the 45 holders whose leaves it gathers. It has a task for each of 24 hours, and tasks that reach it together share one call to each holder.

**The schedule parted them, to balance weights that were noise.** A task's weight is counted in samples, and a band had about 125 for 1,080 tasks. So most tasks weighed nothing, and a fair share was under three samples.
The heavy tasks were placed first. A worker that had drawn three was then full, and all its other hours went to whoever had least. That worker's room overflowed, and others stole from it.
A task away from its seat shares no call. It reads its 17 leaves from holders that its worker may never have called. Three things then made that worse:

1. **Second attempts were parted too.** A worker with its own 24 tasks had room for 8 more, so a slow call was repeated in pieces. The round had 19,141 more attempts than tasks.
2. **New peers need handshakes.** In the model a worker had 300 to 390 peers in place of 45, which is more than the pool keeps. The run didn't count handshakes.
3. **Busy holders fell silent, and their tasks read everything again.** The workers logged 109,711 slow orders that made partials, though the leads counted only 72,198 attempts of all kinds. An attempt that waits for a holder sends its order again.
   After 20 s of that, leaves were made again: 6,345 of them, for 136 holders, of which at most two were called down.

The workers' logs show the crumbling. These are the calls that made partials and were slow enough to be logged. Over nine tenths of their time was reading.

| Began, in seconds of the level | With 24 tasks or more | 8 to 23 | 2 to 7 | 1 |
| --- | --- | --- | --- | --- |
| About 0 to 6 | 874 | 1,212 | 58 | 9 |
| 6 to 18 | 198 | 1,778 | 1,700 | 853 |
| Later | 25 | 878 | 2,983 | 4,614 |

## What changed

In a long round, a slight task (one that costs its calls more than its cells) knows its seat.

- **A seat's tasks are placed together,** on its own worker if that takes work, whatever the samples say.
- **They are attempted again together,** once another worker has room for all.

`python -m experiments.scattered_hours` runs one band's first level with the real plan, lead and schedule, and the run's numbers of leaves and samples. These are the ranges of five seeds. Its seconds only compare plans.

| One band | Attempts | Reads | Pairs of worker and holder | Seconds |
| --- | --- | --- | --- | --- |
| As it was | 1,496 to 1,768 | 15,158 to 18,746 | 13,499 to 17,517 | 16 to 34 |
| Only attempted again together | 1,496 to 1,768 | 14,423 to 17,281 | 13,870 to 16,931 | 17 to 33 |
| Only placed together | 1,080 to 1,128 | 2,000 to 2,094 | 2,000 to 2,074 | 2.4 to 5.2 |
| **Both** | 1,080 to 1,128 | **2,000 to 2,094** | 2,000 to 2,074 | 2.4 to 5.2 |
| With calls three times as slow: only placed together | 1,080 to 1,440 | 2,000 to 4,013 | 2,000 to 4,013 | 7.2 to 19 |
| The same, with both | 1,080 to 1,176 | 2,000 to 2,188 | 2,000 to 2,159 | 7.2 to 16 |

For 44 bands, the old code's model gives 670,000 to 820,000 reads. That is about three fifths of the run's. Its holders never fall silent, so we put the rest down to orders that were sent again, and to the later levels.

**Ordinary closes are not long, so they are planned as before.** `python -m experiments.modelled_day WORKERS links 330 close close scan 600b '600!' close` printed the same lines before and after for every close and the scanner, at 214 and at 454 workers.
The long rounds had the same tasks and calls. One of them took 2.8 s in place of 2.7.

## Our wrong guesses

- **The cheaper rounds were not planned better.** The step before had the same 24 tasks a seat, and a third as many bands. The backlog's rounds made 356,000 reads, where their bands and holders come to about 58,000.
- **Own sums were used.** They gain little here, since a node has about two leaves of each hour.
- **The test of one call for all hours passed** because its leaves had no samples, so every weight was 0.

## What is left

**This has not run on 2,000 real nodes.** As a projection, the first level makes about 90,000 calls and takes 3 to 8 s. The close would take 20 to 25 s, and so **still miss its target**, since the rest of it took 18 s:
5 for the uploads, 5.5 to list, sum and plan, 4.5 for the later levels and 3 to write and answer. Some of the later levels' time was the first one's overload.

None of these is built:

- **One task for a seat, with an output for each hour.** Nothing could then part the hours. Today a failed call's tasks are queued again one by one, and what exceeds a worker's room is stolen in pieces. It also cuts 47,520 tasks to 1,980.
- **An order that keeps what it has read** while it waits for one silent holder. That would end the third multiplier, which remains for any overload.
- **Fewer calls than bands times holders.** Each team could first gather its own nodes' leaves, and the bands then read from 44 teams. That costs a further level, which pays only while slices are tiny.
