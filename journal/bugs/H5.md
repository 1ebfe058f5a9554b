# H5: watchers exited on a 403 while a lost catalog was recovered

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** The control nodes started on empty disks some seconds before the workers, and all four watchers stopped for good.
- **Cause:** A catalog that was not yet proven denied the tokens that it lacked.
- **Fix:** The heartbeat says whether the catalog is trusted, and until then an unknown token gets 503. The rerun's copy of the script adds `--without 3` ([O20](O20.md)).
- **Cost:** A command with a wrong token fails only after its 30 s then.
- **Test:** `test_an_emptied_catalog_answers_nothing_however_late_the_workers_come`, in `tests/simulation/test_absent_witnesses.py`.
