# G4: revoked tokens worked again once the catalog had gone backwards

- **Found by** an independent tester of the guards and limits.
- **How it showed:** A revoked reader got a capture, and a revoked admin the backup.
- **Cause:** Nodes served by the halted catalog's list of tokens.
- **Fix:** They serve only the status and the restore until the catalog is proven and trusted. Its admins are those that the newest objecting disk remembers.
- **Cost:** Reads of blobs stop during a halt, and while a restarted catalog waits. A revoked token of the old catalog can still see the status, and the first admin token can still restore an emptied one.
- **Test:** `test_a_token_that_an_old_catalog_still_has_reads_nothing`, in `tests/ops/test_false_catalogs.py`, and `test_a_catalog_that_went_backwards_takes_the_admins_that_the_nodes_remember` in `tests/simulation/test_side_histories.py`.
