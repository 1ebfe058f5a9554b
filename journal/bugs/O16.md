# O16: on the disks of 0.4.0, a restore with a fresh backup deleted everything

- **Found by** an independent tester of the operator's tools.
- **How it showed:** The backup was of the emptied catalog. Both days were gone, with all their blobs.
- **Cause:** Any batch or backup kept the restore from looking at the old disks.
- **Fix:** It looks at them whenever a node that has seen no journal knows a commit that no history has. See also [O12](O12.md). The rerun's copy of the script adds `--no-backup`.
- **Cost:** None.
- **Test:** `test_a_backup_of_the_emptied_catalog_hides_nothing_of_the_old_disks`, in `tests/releases/test_lost_catalogs.py`.
