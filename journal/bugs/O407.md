# O407: `archive all --from ARCHIVE#CLUSTER` silently leaves out the days that this cluster had itself taken back

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A second cluster takes a day back, publishes another, and archives all. It is lost, and a third takes `all` from the address that names the second. The command exits 0, and has brought one day of two.
- **Promise:** docs/archive.md offers the part of a life before the dash "for all of one cluster's days".
- **Cause:** `_copy` in `archive/copying.py` writes no entry for a day that is `same_as` the one it came from. `Archive.entries` in `archive/reading.py` filters by the cluster in an entry's name.
- **Suggested fix:** Write a small entry in the new cluster's life that names the old blobs. At least name the days that the address passes over.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o407_address_of_a_cluster_omits_days_that_it_took_back.py`.
