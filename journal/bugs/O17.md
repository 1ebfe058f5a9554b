# O17: the migration waited for ever for room

- **Found by** an independent tester of the operator's tools.
- **How it showed:** With disks 72% used, the last day waited for room, and advised `delete`, which a halted cluster doesn't take.
- **Cause:** Only the present day's captures could be let go, and letting one go deleted nothing.
- **Fix:** Each old capture is deleted as soon as the record of its new copies is in the journal, so the migration needs room for a few files. If most disks stay full for 10 s with no progress, the oldest published day's captures are expired and deleted. A day that has none to let go is tried again after the later days.
- **Cost:** None.
- **Test:** `test_full_disks_cost_only_the_oldest_published_captures`, in `tests/releases/test_edges.py`.
