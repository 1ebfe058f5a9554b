# O407: `archive all --from ARCHIVE#CLUSTER` silently leaves out the days that this cluster had itself taken back

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A second cluster takes a day back, publishes another, and archives all. It is lost, and a third takes `all` from the address that names the second. The command exits 0, and has brought one day of two.
- **Promise:** docs/archive.md offers the part of a life before the dash "for all of one cluster's days".
- **Cause:** `_copy` in `archive/copying.py` writes no entry for a day that is `same_as` the one it came from. `Archive.entries` in `archive/reading.py` filters by the cluster in an entry's name.
- **Fix:** A day that is as it was taken back gets an entry in its own life, which names the old blobs.
- **Cost:** One small entry for each day. If the first cluster still runs, that day no longer expires from it, since another life has gone on from its entry.
- **Test:** `test_a_day_comes_back_with_its_receipts_and_caveats` in `tests/site/test_archive.py`.
