# A backlog fills the disks evenly

**Problem.** A full day's backlog left 7.5 to 18.4 GB on the disks of 440 like machines. Slots then moved for minutes, and every round took twice as long meanwhile.
A stripe goes to the nodes that will be done soonest, so the fastest machines got the most.

| Option | Verdict |
| --- | --- |
| Let disks differ by more before slots move | Not built. The fullest disk still limits the cluster |
| Always prefer empty disks | Not built. A close would crowd onto nodes that were just added |
| **In a backlog, count a node's work double for each 4% that its disk is fuller than the median** | Chosen |

The factor stays between a half and four, so new nodes aren't swamped. A sender doesn't turn to a disk that is over 5% fuller, however idle its node.
Even bytes needn't mean even work: a piece costs a node twice what parity does. So within a stripe, the pieces still go to the nodes that have most time.

`tests/placement/test_even_backlog.py` places 400 files on 18 nodes whose speeds differ by up to a half, and stores each shard where it was planned.

| | Shards on a node | Pieces among them |
| --- | --- | --- |
| Without the factor | 271 to 493 | 158 to 376 |
| With it | 395 to 404 | 143 to 381 |

That is a model of the coordinator's choice alone. No real backlog that is large enough has been run, and one may be somewhat slower, since slow machines now get their share.
Nearly empty disks differ by chance, so the factor does little below a few hundred megabytes a node. It does nothing in a steady day.
