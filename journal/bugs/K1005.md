# K1005: A word that lay under the mount let a bare folder in

- **Found by:** A tester, on release 0.10.0.
- **How it showed:** Three of six nodes took uploads there, and two acknowledged files were gone once the disks were mounted.
- **Cause:** The word didn't say which disk it replaces.
- **Fix:** It is dated, and replaces no disk that came after it. See [The folder in the catalog](../empty-disks.md#the-folder-in-the-catalog).
- **Test:** `tests/placement/test_tenure.py::test_another_folder_takes_nothing`, the case `a word`.
