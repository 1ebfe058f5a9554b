# Telling an old disk from one that lagged

## A restore that refused with one old disk

`lagging` seed 2 ended with `cluster restore` asking for `--without 3`, though only one disk was bad ([the run](fault-runs.md#a-restore-that-refused-with-one-old-disk)).
A restore took every disk that remembered no commit beyond the catalog for an old one. Two kinds of sound disk fit that. One belongs to a node that was down.
The other was killed before it had saved its label, which workers did every 5 s. In a simulation with the catalog 1.5 s old, up to seven of nine disks were called old, where one was.

| Option | For | Against |
| --- | --- | --- |
| Trust any disk within 5 s of the newest | No more writes | Three control machines that are put back to one image of 4 s ago would pass, and lose what only they held |
| Name the absent nodes in each batch of the journal, and write the next batch to none of them | Exact | A cluster in which two nodes return as two others leave could write no batch |
| **Save the label at each heartbeat, with the nodes that are down** | No proof is weakened | Two small synced writes a second on every node, each 1.7 ms, of which 0.8 ms is CPU |

A node that the newest label calls down took no later batch, since batches avoid such nodes. If it has lost an earlier one, that label also knows how far the journal reached, so the restore sees a gap.
It is excused only if it answers. A catalog that goes back by less than one heartbeat can still make sound disks look old, and then the restore refuses.

**Why that outage needs a restore at all.** One member lagged, one came back from an image taken after that, and the third was off for 40 s. To the two, that looks like a clean
restart beside a dead machine, so after 15 s [they go on](control-majority.md), and their new term outranks the third's log. Waiting for it instead would stop a site with one dead control node at every restart.
The workers could tell, but they were off too. So the catalog went back, answered nobody, and the restore put it right. Such a majority now [waits for the workers](bugs/J4.md).

## Clusters of three or four nodes

There two control nodes can make a change alone, with two copies in the journal. If one of them is then off and the other's disk is old, nobody who is heard knows better.
`test_old_catalogs.py` got an answer from before a publication that way, with three nodes and with four.

No rule can tell this from a restart beside a dead node. Comparing the two labels would leave the case of an image taken while both were stopped, which is just when images are taken.
So such a cluster now waits for all its control nodes, or for `restore --without 1`. With five nodes or more the journal always has three copies, and two faults leave a witness.

A standby that had followed a coordinator within 60 s needed no proof. One that was cut off for less than that, while the others went on, would have skipped it.
The 60 s are now 12, since etcd goes on without a member only after 15.
