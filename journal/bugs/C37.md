# C37: one blob that can't be unlinked keeps other garbage on its disk for good, and `health` says ok

Status: open. Rank 3, promise.

- **Found by** an independent tester of the fixes to storage.
- **Promise:** A deleted day's room comes back, and `health` names a disk that fails (docs/architecture.md).
- **How it shows:** One blob on one node was made immutable, and its day of 40 captures was deleted. After 25 audits that node still had 28 of them, the other two had none, and `health` said ok.
- **Cause:** `Repairer.on_remove` stops at the first error, and each audit sends the rest in the same order. The error is neither counted as damage nor reported. What stays is litter too, for which `Janitor._why_captures_stay` would wait on full disks.
- **Suggested fix:** Go on past a blob that can't be removed, and count it as damage.
- **Script:** `tests/finds/core/c37_one_blob_blocks_deletion.py`.
