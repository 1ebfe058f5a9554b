# J16: a client that had lived through a restore took 201 s over one read

- **Found by** a review of the project's own records.
- **How it showed:** It was seen once, on 98 machines, and has not been reproduced.
- **Cause:** By the code, a client that fetches the roster of an emptied catalog knows no groups. It then asks node after node for each blob, and never fetches another roster, since each read succeeds in the end. That this was the run's cause is not confirmed.
- **Fix:** A catalog that is halted or unproven gives no roster ([G4](G4.md)).
- **Cost:** None.
- **Test:** `test_a_token_that_an_old_catalog_still_has_reads_nothing`, in `tests/ops/test_false_catalogs.py`.
