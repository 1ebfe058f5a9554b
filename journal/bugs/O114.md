# O114: a restore loses appends that an old catalog has compacted

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** The histories part while a file's appends are yet to be compacted. The old catalog compacts them, and deletes their blobs after `keep_snapshots_s`. After "Restored." the day waits for those appends, and the upload that has their packets is deleted as garbage.
- **Cause:** A compacted receipt has the epoch of its appends, so it passed for one that the first history has.
- **Fix:** A compacted receipt is offered again if the day has its appends, and one of them lacks a copy. It adds no packet, and stands in for them as a file that is sent again does.
- **Cost:** The day gets one more receipt, and a new version if it is published.
- **Test:** `test_appends_that_only_the_old_catalog_has_compacted_are_kept`, in `tests/simulation/test_restored_appends.py`.
