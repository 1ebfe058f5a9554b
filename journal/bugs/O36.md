# O36: while one day's manifest is lost, no sound node can be drained

Status: open. Rank 3, hang.

An independent tester of the operator's tools found it.

- Promise: `cluster drain` returns when a node's copies are elsewhere (docs/operations.md).
- How it shows: An old day has lost every copy of its manifest. A running worker is drained, and all its copies move. The command goes on waiting, for a day by default, says that three copies are left to be made, and never names the day. With lost tiles in place of the manifest it ends in seconds.
- Cause: `Auditor.audit_groups` in `control/auditor.py` records no group's audit while `CatalogReader.unread` has any day. So the node stays in its groups' `leaving`. `Draining.drain` has a way out only for a node that is down.
- Suggested fix: Keep a node in `leaving` only if it has blobs in the folders that can't be listed. While a drain waits for such a day, name the day and the remedy.
- Script: `tests/finds/operator/o36_drain_never_ends_beside_a_lost_day.py`. It takes about 55 s.
