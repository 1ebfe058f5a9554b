# O21: a restore dropped the files of a day that had once been deleted

- **Found by** an independent tester of the operator's tools.
- **How it showed:** An emptied catalog had acknowledged four files of that day. None came back.
- **Cause:** It compared one history's tombstone with the commit numbers of another.
- **Fix:** A deletion covers only what its history had when they parted ([false-catalogs](../false-catalogs.md)). A second founding now has to be forced, so the rerun's copy of the script forces one, and gives `--prefer disks`.
- **Cost:** None.
- **Test:** `test_a_deletion_covers_only_the_files_that_its_own_history_had`, in `tests/simulation/test_side_histories.py`.
