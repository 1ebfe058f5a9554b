# O12: a backup of a halted catalog marked every day doubtful

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Given to the restore, it left two exact days doubtful for good.
- **Cause:** The backup made a false history look used, and one unreadable record of it put all days in doubt.
- **Fix:** A halted catalog gives no backup, and a restore refuses one that an earlier release gave. A record that can't be read concerns only its day.
- **Cost:** None.
- **Test:** `test_a_halted_catalog_gives_no_backup_and_a_restore_takes_none_that_an_earlier_release_gave`, in `tests/simulation/test_side_histories.py`.
