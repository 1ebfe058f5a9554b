# O120: a restore leaves a published day unpublished, if the old catalog has compacted its appends

- **Found by** an independent tester of restores. The fix of [O99](O99.md) brought it in.
- **Promise:** After a restore every acknowledged version "comes back as it was" (docs/operations.md).
- **How it showed:** A watcher's appends are acknowledged, and the histories part while the site is stopped. The lost history publishes the day. Nobody uses the old catalog, but it compacts the appends and runs for `keep_snapshots_s`. After "Restored.", readers are told that the day "is not published", and that version 1 "has expired". Nothing asks for a new version until the day falls due or somebody runs `publish`. If they part within a term, version 2 is made, but version 1 is gone all the same, which the manual doesn't say.
- **Cause:** The old catalog's unpublished day stands, by `_Version.succeeds` in `control/merging.py`. `Orphans.take_in` publishes a day again only if a published record of it is among the orphans, and `_orphans` leaves out a day's record that lists no receipts of its own (`lists_own`).
- **Fix:** If the day that stands is unpublished and another history had published it, the restore notes that in a key of its own, and asks for a publication once the receipts are in.
- **Cost:** The lost history's version is replaced by one with a higher number. The manual now says so.
- **Test:** `test_a_day_that_either_history_has_published_is_published_after_the_restore`, in `tests/simulation/test_restored_expiry.py`. The tester's script passes.
