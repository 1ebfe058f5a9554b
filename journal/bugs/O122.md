# O122: a day that only the old catalog has published is unpublished after the restore

- **Found by** an independent tester of restores. It mirrors [O120](O120.md).
- **Promise:** If the old catalog has published a version, "a new version with a higher number replaces it" (docs/operations.md).
- **How it showed:** With default settings, the lost history takes a file of an unpublished day, and the old catalog acknowledges `publish` of that day. After "Restored.", readers are told that the day "is not published". Nothing asks for a new version until the day falls due or somebody runs `publish`. It also showed once with no file in the lost history, when the images were taken just after the first file.
- **Cause:** `Orphans.take_in` in `control/orphans.py` publishes a day again only if a published record of it is among the orphans. `_orphans` in `control/merging.py` leaves out a day's record that lists no receipts of its own (`lists_own`), as does that of any day with under 2,000.
- **Fix:** That of [O120](O120.md).
- **Cost:** None.
- **Test:** `test_a_day_that_either_history_has_published_is_published_after_the_restore`, in `tests/simulation/test_restored_expiry.py`. The tester's script passes.
