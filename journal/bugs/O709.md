# O709: A restore that leaves a file out counts packets of its early copy twice

- **Found by** an independent tester of the operator's tools. Like [O703](O703.md), it is what the fix of [P443](P443.md) leaves. It shows with the fix of O703 too.
- **How it showed:** Both histories have a slice of a tap's 3,000 packets. The lost one takes the whole file and then an early copy of it, which adds nothing. The old catalog takes a later slice, and lets its captures go. The restore names the whole file, and `--without` leaves that out. The day then has 3,400 packets, and its readers are told only that it may be incomplete.
- **Promise:** docs/recovery.md says that an exact overlap counts once, and that a capture which can't be compared is kept uncounted.
- **Cause:** The early copy was never compared with the first slice, since the whole file had all its packets. Without that file it adds them all. The slice is one of its `companions`, so it isn't refused though the slice can't be read.
- **Fix:** The runs that [O703](O703.md) gathers include each file's own. Another copy that reaches into such a run is taken only once the day has the copy that was read, or if the run's other file can still be read. Otherwise it is named and left out too.
- **Cost:** That copy's other packets are left out with it.
- **Test:** `test_an_early_copy_is_left_out_with_the_file_that_was_read_in_its_place` in `tests/client/test_restored_overlaps.py`.
