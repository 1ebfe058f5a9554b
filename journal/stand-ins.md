# A lost leaf costs only its own recount

## The problem

A leaf has one copy. One silent holder stopped its band after up to 8 s, which cancelled all bands. The round then counted that node's pieces again, planned again, and met the next silent holder.
With 2,000 nodes a close after a backlog took 125 s, and one node that paused as a round began cost 13 s.

## Options

| Option | Verdict |
| --- | --- |
| A second copy of each leaf | Every upload would pay for a rare loss |
| Start again, and reuse the finished tasks | That was the old design. Losses are met in turn, and a fourth failed the round |
| Count again whatever a quiet node holds | Its slices may have been pushed already, and in a backlog many sound nodes are quiet |
| **A task that can't read a leaf has its lead ask for a stand-in** | The coordinator has each made once. Other tasks and bands go on, and losses are mended side by side |

One band may use the leaf and another its stand-in, so the two must be equal. A recount is taken only if its hours and each leaf's number of cells are as before, and the round's fingerprints check the rest.
Otherwise, as after a change of the counting rule, the round starts again without that node's leaves. A node's own sum is made again from stand-ins of its leaves.
So no round resumes another any more, and leads keep no results.

## Figures

In the simulation of `tests/simulation/test_held_up_rounds.py`, two of nine nodes fail as a round of 30 files begins. Virtual seconds until the publication, with one seed:

| | Killed | Paused |
| --- | --- | --- |
| Plain leaves | 1.3 | 3.6 |
| Own sums | 0.2 | 2.3 |

Each took one round, and counted just those two nodes' pieces. A pause costs at least the 1.5 s after which a read from a quiet node is given up.

The first version made one try. With two nodes just killed, and no heartbeat yet missed, all the attempts for one piece went to those two. It now tries again after 0.3 s and 0.7 s.

## Nodes that were absent before the round

Their pieces were still counted again before any lead was called. On 219 machines, with the coordinator and three workers killed, that was 1.6 s of a close of 11.1 s.
Our first plan had the leads wait for those stand-ins without trying the leaves. By the trace, that would have gained 0.3 s, since the second level waits for the first.
But a node that dies in a close has mostly pushed its slices already. So a close's first try now uses the leaves, and starts their stand-ins beside it. Only a band whose gatherer lacks a slice waits. Any other round counts first, as before.

That close lost time in two more ways. The new coordinator didn't know that the leases it inherited were large files, so its round began only with the request to publish. It now takes them for such until they end, or their senders have had 7 s to find it.
And copies were shown again at the end, for 0.25 s, whenever an audit was owed. Now they are only if a node or a group has changed since they were asked for.

## Short terms

A step was the same in every term, so coordinators that lived 6 s never ended one that took longer. A long step is now noted in the day's record as it starts, and the next term halves it.
In the same file's simulation, eight files of 2 s each were never added before, and are now published within eight terms. A step is at least one file.
Nine real nodes on four shared cores, whose coordinators each lived 6 s, published a scanner's 200 million packets after 100 s and 13 terms, in one run. Before, none of its eight files was added in 120 s.
