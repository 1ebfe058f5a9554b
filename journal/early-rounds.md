# Fewer steps in turn after the last receipt

## The problem

On 219 one-core machines, each with its share of a full day, answers came 1.6 to 1.9 s after the last acknowledgement. The target is 1 s. This is one traced close of 1.64 s:

| Step | Seconds | Now |
| --- | --- | --- |
| The last tap's stamp and sign-off, and the request to publish | 0.2 to 0.25 | Beside the round |
| Planning, and writing 1 MB of receipts before any lead was called | 0.1 | The receipts are written once the leads have been called |
| The slowest lead. The median took 0.6, and its median worker 0.25 | 0.93 | |
| The coverage, and then showing copies | 0.2 | Beside the round |
| The commit, the journal and the reply | 0.08 | |
| A new reader: find the manifest, the roster, the manifest, a summary, rows | 0.12 | The first reply brings the manifest and the roots |

A call cost each end about 1 ms there, a byte 12 to 15 ns, and a new connection 55 to 90 ms of waiting. The slowest workers had no more to do than others. Their hosts withheld the core, or a pass for bytes ran beside them.
The steps that have left the path took about 0.45 s of that close. The next run on those machines had answers after 1.1 to 1.6 s, in five closes. It also had a cheaper pass for bytes, so the changes were not timed apart. **The target is still missed there.**

## Starting early

When taps are signing a day off and the last large upload ends, nothing more is likely to come. So the round starts then, and waits before its manifest until it is asked for.
Without that wait, a late tap's version could be written just before its sign-off, and call the tap unsigned. If more files do come, it is an ordinary background round.

With 176 nodes on one busy machine, the leads were called 0.28 and 0.50 s before the request. Small files start no round early, since forty of them leave many moments with none under way.

## Showing copies

A publication needs evidence that the blobs which it takes over still exist. It hears of its own blobs' copies as it writes them. So the old ones are shown while the leads work, and that counts if the round ends within 2 s.
Nodes are asked by name, where they used to list a folder that has thousands of blobs on a live day.

We first had another holder of a band's pages do the asking, since leads were half of the slowest workers. But on the day's one real close that node has no connection to the team, and leads no longer gather. So the lead asks.

## Who gathers

For a full close on 1,000 machines, a team has 31 nodes and 15 MB of slices. These are projected from the costs above, for the node that has most to do:

| Way | Calls | Bytes | Seconds |
| --- | --- | --- | --- |
| The lead carries the sums, as before | 62 | 22 MB | 0.35 |
| All 31 gather, and each reads from all | 62 | 1 MB | 0.08, and 30,000 connections to keep open |
| **Twelve gather, and each node reads from those** | 43 | 1.7 MB | 0.07, and 12,000 connections |

So a lead now carries at most 3 MB. Nodes open the connections to their gatherers while the cluster [stands back](standing-back.md) for the uploads. A backlog's steps still use every node.

## The slowest workers

In that next run, the slowest workers had tiles that lay apart, since the bands had moved in the backlog's last step. Each stretch cost them a call, twelve reads and a blob with three copies: one had six stretches, and took 0.67 s against a median of 0.23.
Now one call has all of a worker's stretches, with one read from each gatherer and one blob.

Workers that were done also began to tidy their indexes, while slower ones still sent them copies. They now wait a second. Neither change has been timed on separate machines.

## Not built

| Idea | Why |
| --- | --- |
| Fewer owners | The run on 219 machines is that design for a cluster of 1,000: its median worker needed 0.25 s, of which most follows its share of the new cells. The wait for the slowest grows far more slowly with their number. That is an argument, and no measurement |
| Gathering slices as they arrive | It would hide 30 ms of adding, and leave the level's calls and its wait for the slowest |
| Looking cells up as they arrive | Half of the files were committed within the last 0.5 s, and a round takes longer than that. [A round for each file](light-rounds.md#what-lost) took 14 times the CPU |

## Many receipts

A tap of 10 million packets a second makes about 860,000 receipts a day, since its appends are too large to compact. A round no longer copies the day's list of them.
In `experiments.many_receipts`, listing 20 more and writing the manifest takes 0.2 ms with 11,520 receipts, and 0.9 ms with 860,000, whose manifest names 3,300 lists.
That leaves out admission, audits and the coordinator's memory, which holds every receipt of an open day.
