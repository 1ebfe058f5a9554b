# Deleting and publishing on evidence

The cluster counted right under faults, but destroyed its own data. It took what it couldn't read for garbage, any full disk for a reason to expire captures, and an old finding for the present state.

| Rule | Rejected |
| --- | --- |
| The head counts the catalog's keys by kind, and the writer knows them ([C18](bugs/C18.md)) | A count of days alone misses a lost watermark or re-send. A sum over all keys would have each new coordinator read every receipt |
| A journalled list spares what a restore or an upgrade can't explain. It names owners, or an epoch below which only owners that the catalog was seen to name may go | Leaving the watermark low lets aborted ids commit. Sparing all below the epoch would let no old capture expire |
| Captures go early only when no fault, round or garbage explains the full disks, and when that can make room ([C1](bugs/C1.md), [C3](bugs/C3.md), [C14](bugs/C14.md)) | Waiting until there is no garbage at all could wait for ever, since refused uploads may keep making a little. So garbage counts only if deleting it would make room |
| A version's holders list its blobs just before the commit ([C2](bugs/C2.md)) | An audit before each version waits up to 30 s, and wants all copies. Asking only nodes that have restarted misses a blob that vanished from a running one |
| A snapshot with too few copies leaves the receipts with an older one ([C19](bugs/C19.md)) | Putting 2,000 receipts or more back into the catalog, for as long as a node is off |
| Rounds go by standing, and then by their wait ([S1](bugs/S1.md), [J15](bugs/J15.md)) | Waiting alone puts a real day behind every stray one that came earlier. The date alone does that to a late file of last month |

The options on the right were rejected by reasoning, and were not run.
The main cost is availability. A full cluster with a dead node refuses uploads until the node is back or drained, where it used to delete captures.
