# What a close's round waits for

**Problem.** On 219 machines a close's second level took 0.4 s. Once slots had begun to move it took 1.7 to 2.2, with 150 to 270 second attempts in every round for a minute. Three small leaves took 2.6 s.
A close after a backlog waited 6.3 s for the round before it.

All new figures are from one busy machine with five cores, and single runs unless they say otherwise. [A later run](table-at-scale.md) has separate machines.

## It was the moving

`python -m bench.disturbed_rounds DIR --packets 5e7`: four nodes and then a fifth, and closes of 200,000 packets, with nothing else running.

| Seconds for a round and its first answer (the nodes' CPU) | 0.9.0 | With the first two changes below |
| --- | --- | --- |
| Undisturbed, twice | 0.25, 0.23 (0.6) | 0.30, 0.26 (0.7) |
| The three after a node stood still | 0.42, 0.47, 0.30 (0.7 to 1.0) | 0.25, 0.25, 0.33 (0.7) |
| Four while slots move | 0.60, 0.59, 0.47, 0.43 (1.0 to 1.4) | 0.28, 0.25, 0.28, 0.28 (0.7) |

Both were the loss of [indexes](tile-index.md), and each row shows one change by itself.

- **An index catches up.** It is named after its tile's layers. So when another worker's attempt won, the owner's was of no use, and it read all its tiles in the next round. Now it reads only the additions that it has missed.
  An owner that needed over a second for that was overtaken again, and cancelled before it could ask for an index. That would explain second attempts that never ceased. These cores were too quick to show it, so only a test does. Such an owner now makes its indexes.
- **A tile names its owner.** That was the node of its first slot, so a move gave it at once to a node with neither its cells nor its index. To move no slot of an open day was no option, since some day is always open, and every slot has its tiles.
- **No slot moves for a disk that is merely emptier.** The disks held 5.8 to 11.0 GB of over 20, and the emptiest was furthest from the mean. Now one must have under half of the usual room left, or be new.

**The backlog's placement is unchanged.** In a model of 45 nodes whose speeds differ twofold, with queues and late binding, the fullest disk got 1.06 to 1.09 of the median, and the emptiest 0.72 to 0.75.
The emptiest are the slowest machines, and to fill them would run the backlog at their pace. The real run's fullest had 1.25, which the model doesn't explain.

## Stragglers

Seven nodes, of which one without new leaves stands still for 1.8 s. Each figure is the worst of four rounds.

| | Seconds |
| --- | --- |
| With the changes above | 1.92 |
| An addition gets its second attempt after 0.35 s, and not 0.98. A lost race no longer costs the index | 1.59 |
| A stalled copy of up to 256 KiB is also replaced after 0.25 s, and not 1 | 0.99 |

The last now holds only in a close, since other copies should keep to their usual nodes. It was timed before that condition was added.
If the node has a leaf that wasn't pushed, the first level still waits 1.6 s for it.

**Not built:** fewer owners, and fewer tasks. A new cell must be looked up in its own tile's index, and 80,000 packets touch nearly every tile. An owner's tasks share one call and cost 0.65 ms each, so their number was not the 2.6 s.
Nor was a second holder with its own index, which would double the indexes' CPU and memory. The wait was most of a straggler's cost.

## The backlog's debt

While a round adds at least two tiles' worth for each core, the heartbeat has every node take a new shard only when it is idle. With two steps owed it takes none, for up to 30 s.
Before, only a node that had a task held shards. To refuse leases would bound less, since the files that have begun are already most of a step.

`python -m bench.day local --backlog-from nodes --file-packets 1.3e6 --tile-cells N`, with nodes pinned to cores:

| | Hold | Backlog, s | Its longest round | The next close, after its last acknowledgement |
| --- | --- | --- | --- | --- |
| Five nodes, 20 million packets each, tiles of 600,000 | Local | 34.8 | 4.5 | 0.80 |
| | All nodes | 36.0 | 3.7 | 0.74 |
| Ten nodes, 10 million each, tiles of 150,000; twice | Local | 20.6; 29.4 | 11.5; 15.7 | 4.3; 5.0 |
| | All nodes | 37.4; 41.7 | 7.6; 8.0 | 1.7; 2.5 |

**Where rounds keep up, the backlog pays 3%. Where they fall behind, it pays 40 to 80%,** and the close waits half as long. It then has seven rounds in place of three, and each writes much of the day again.
Tiles that small make rounds far dearer than they are at full size, but 219 machines' rounds did run without a pause.

## Under `send --watch`

With 40 taps and files of 200,000 packets on six nodes, the close took 2.71 and 2.72 s, against 7.5 and 8.1 in 0.9.0. All of the gain is before the last acknowledgement, where [overlaps are no longer compared](counting-records.md). With 12 taps it took 1.4 s.

## A late scanner

The real planner ran for 214 workers in memory, with a day and a close at 1/500 of their size. The scanner's row lies in one band. That band's 14 workers gather all of it, and read twelve times the median worker's bytes.
Then only 52 helpers write it, for the hour and for the day (`MAX_HELPING_TEAMS`). At full size that is 7.6 million cells for each gatherer and 4.1 million for each helper, where even shares would be 0.5 and 1. Nothing was changed.

## What is left, in order of expected gain

1. **[On 219 machines](table-at-scale.md) the hold cost the backlog a quarter,** and the table's steps undid its gain. Keep those steps out of a backlog. Then let rounds rest until two steps wait, or keep only the stop at two steps.
2. **The upload,** which is 4.4 s of a close that should take 4.1. Nothing was gained. The same slow tap decided five of six closes of whole files, and the taps sent 1.5 times their files. So a slow tap should [delegate parity](one-core-tap.md#what-was-left) to two nodes. The command's start takes 0.2 s of CPU, and its profile is flat.
3. **The late scanner:** let all light teams help, and gather too. That costs the lead and each gatherer 200 connections, which only separate machines can price.
4. **A backlog's last round merges,** so it writes the day again while the close waits. Catching up first and merging later would leave the close only its own cells. Not built.
5. **A silent holder of leaves** costs 1.6 s, and a stalled copy of over 256 KiB costs 1. A paused coordinator's successor waits 1 s for its first heartbeat.
6. **Barriers in series** remain: the nodes' own sums wait up to 4 s for the slowest, and then each level for its own. Shares by each machine's speed are untried.
7. **A coordinator's slow disk or link** still makes [a close take 7 or 10 s](gone-or-starved.md#the-slowest-requests), since probes take that long to show it. Its own commits' times would show it sooner, but not tell it from a busy cluster.
8. **A round's coverage** takes 160 µs a file, against 180 before and 50 in 0.9.0. Its profile is flat, and it runs beside the leads.

## Changed tests

- Two tests in `tests/placement/test_lasting.py` expected slots to move between half-full disks. They now expect that at 77%, and one also checks that nothing moves at 50%.
- `test_only_a_backlogs_step_leaves_no_room_for_a_new_shard` tested the local hold. `tests/rounds/test_holding.py` replaces it, with whole nodes.
