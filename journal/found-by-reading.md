# What reading found that the fault runs didn't

After some 700 injected faults had given no wrong answer, the code was read for ways to lose or miscount packets. Each of these
was reproduced before it was fixed, unless it says otherwise, and each has a test.

| What went wrong | Why the fault runs missed it | Fix |
| --- | --- | --- |
| `cluster restore` with 3 of 12 nodes up said "Restored". When the others returned, their blobs were garbage, and the day was published with 6 of its 24 acknowledged captures | The runs restore with at most one node away | Each disk remembers how many nodes were in service. More than two absent need `--without` |
| A growing file was told to skip the packets of a shorter version whose receipt wasn't committed. After a change of coordinator, the shorter would skip them too | It needs both offers and a failover within one commit | Every verdict waits for a commit, not only an acknowledgement |
| `build` counts a growing file twice, the second time with a skip. A file rewritten in between was counted twice or in part | `build` has no fault runs | If the digest has changed, the skip must come out the same, or the file is refused |
| `build --out` or `node --dir` in a folder with a `drafts` folder deleted all of it, and `build` would write into a cluster's folder | Tests start in empty folders | Drafts have a suffix of their own. Each command refuses the other's folder |
| An expired capture that crosses midnight, sent again into a deleted second day, was listed as kept while nothing kept its blobs | No tap sends to a deleted day | Its first day keeps it again |
| A tap that sent its last file and signed off during a round wasn't named as unsigned, though the manifest lacked that file (not reproduced on a cluster) | The checker asks only that silent taps are named | A sign-off counts if it came before the cutoff, or if no file of that tap came after |
| A blob on a bad sector stayed in the inventory, and passed for a copy | The runs flip bits, and never fail a read | `EIO` quarantines it |

## The restore

The first idea was to halt again whenever a node turns up that the restore didn't see. But one machine that is away during a restore
is a tolerated fault, and its return would then stop the cluster. The roster can't say who is absent either, since without a backup
it holds only the nodes that have joined. One number on every disk works with or without a backup. Its cost is that a restore with
a whole zone away needs `--without`, though it would lose nothing.

## A check that had been loosened

A shorter file that arrives after its longer self adds no packet, so its receipt names only its first day, and it expired before its
second day was published. No packet was at risk, and the checker was changed to allow it. But the promise is about the capture,
and the new check accepted strictly more than the old. The old one is back, and such a file now waits for its relatives' days.
