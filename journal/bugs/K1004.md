# K1004: An older copy under the mount point passed for the disk

- **Found by:** A tester, on release 0.10.0.
- **How it showed:** Three of six nodes took uploads there, and two acknowledged files were gone once the disks were mounted.
- **Cause:** A copy has the disk's label, and nothing else was compared.
- **Fix:** The catalog lists each folder's time of birth. See [The folder in the catalog](../empty-disks.md#the-folder-in-the-catalog).
- **Test:** `tests/placement/test_tenure.py::test_another_folder_takes_nothing`, the cases `a copy`, `the original` and `a replaced disk`.
