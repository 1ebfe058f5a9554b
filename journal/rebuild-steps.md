# A rebuild that outlasts its coordinator

A rebuild was one round, so each new coordinator began it again ([J18](bugs/J18.md)). Only the last option was built.

| Option | Against |
| --- | --- |
| Commit the recounted leaves to their receipts | It keeps the counting, but the adding is still one round, and took 22 of 52 s at scale. Most receipts are in a snapshot's lists, which never change |
| Have the nodes remember their results under one lasting id | The coordinator's own work, about 20 s for a full day, would still start again |
| Use a backlog's steps | Each swaps the pointer, so readers would get a part of the day |
| **Add steps to a draft in the day's record** | Audits must keep its blobs |

A draft is an ordinary snapshot that only the next step reads. Audits take it for the day's oldest snapshot, so they keep and repair it, and its loss is no alarm.
It goes when the rebuild ends or is called off, at a restore, at an alarm, and after three failed rounds in a row. So a damaged draft can't hold a day up, and one that waits for a capture takes no room.
Its lists hold the receipts as they were counted again. The ledger hears of those only with the last step, in the commit that swaps the pointer.

**The size of a step.** Each step writes much of the day again, so a backlog's 1,500 receipts would slow every full day's rebuild, and might still be too long for a term.
So the first try is whole, as before. Before its first step, a coordinator records half of that step's size for its successor, and after each step that ends, the size that worked. Its own next step is twice as large.

**What is left.** A term must outlast a step of one receipt. Once a step has missed a lost capture, the rest is one round, since any later receipt may stand in for that.
A matrix that is made again from its leaves, after a tile was lost, is still one round, though it counts only the pieces whose leaves are gone.
