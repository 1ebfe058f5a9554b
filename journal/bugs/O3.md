# O3: an upgrade with disks 45% full deleted captures

- **Found by** an independent tester of the operator's tools.
- **How it showed:** All 150 captures of a day were gone, and the disks ended 1% used.
- **Cause:** A day's old files went only when the whole day was copied. The first upload that met the reserve let the day's captures go.
- **Fix:** Each old capture is deleted as soon as the record of its new copies is in the journal, so the migration needs room for a few files. Captures go only as [the journal says](../migration-room.md).
- **Cost:** Each import waits for the journal.
- **Test:** `test_it_needs_room_for_a_few_files_and_not_for_a_day`, in `tests/releases/test_edges.py`.
