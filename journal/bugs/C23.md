# C23: After a rebuild with a node off, the day's captures and its older version go before the new one has its copies

Status: open. Rank 2, loss.

An independent tester of the cluster's core found it, from an earlier tester's lead.

- Promise: CORE-1, OPS-7 and invariant 5 of docs/architecture.md. A capture goes only after an audit has seen its publication with all its copies.
- Shows: one of three nodes was off, and a published day was rebuilt, so version 2 had two copies. `delete --captures` succeeded at once, and version 1 was dropped after `keep_versions_s`.
  The other two machines then lost their disks, and the first came back. It deleted its copies of the captures and of version 1, and the day was gone.
- Cause: `Day.secured` (`plan/day.py`) notes a cutoff and not a version, so the audit of version 1 vouches for version 2, which has the same cutoff. `Losses.delete` (`control/losses.py`) and `Day.pruned` both go by it.
  A day that is added up again after a lost tile, or whose appends are compacted, also gets a version with the same cutoff.
- Suggested fix: note the version that an audit has seen. Delete captures, and drop an older version of a day with expired captures, only when the newest version has been seen with all its copies.
- Script: `tests/finds/core/c23_delete_captures_trusts_older_version.py`, 45 s. It showed in 3 runs of 3, and the control gave 0.
