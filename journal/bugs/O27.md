# O27: `cluster backup` replaced the good backup with an empty catalog

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A periodic backup ran while only the emptied control nodes were up.
- **Cause:** The file was kept only if the cluster was halted.
- **Fix:** An empty catalog gives no backup ([J6](J6.md)). The command also reads the old file, and keeps it unless the catalog has its commits and its days.
- **Cost:** It reads the old file.
- **Test:** `test_no_backup_replaces_one_that_has_more`, in `tests/ops/test_false_catalogs.py`.
