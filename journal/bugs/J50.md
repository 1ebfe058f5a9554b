# J50: an empty catalog's wait of 8 s had no test

- **Found by** a review of the project's own records.
- **Cause:** Only a scenario that is run by hand aimed at it, and there the workers were always running.
- **Fix:** The wait was itself a bug, and is gone: an empty catalog serves only once it is founded ([J6](J6.md)).
- **Test:** `test_an_emptied_catalog_answers_nothing_however_late_the_workers_come`, in `tests/simulation/test_absent_witnesses.py`.
