# O304: With two archives and `keep_days`, one job fails for good

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Once a day had expired into one archive, each run to the other exited 1, though that had the same version.
- **Cause:** Entries were compared by name, which holds the time of writing.
- **Fix:** `last_of_its_life` finds an entry by digest, or by life, version and packets. A second archive that has only an older version still fails, since its readers get that one.
- **Cost:** None.
- **Test:** `test_a_second_archive_takes_copies_and_neither_fails_nor_takes_a_last_copy` in `tests/site/test_archive_home.py`.
