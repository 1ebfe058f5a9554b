# K1003: A node with a new id and address joined on a bare mount point

- **Found by:** A tester, on release 0.10.0.
- **How it showed:** Three of six nodes took uploads there, and two acknowledged files were gone once the disks were mounted.
- **Cause:** Only a folder with a known id or address was compared with a disk.
- **Fix:** An unknown folder needs a word unless every known node has been heard since it started. See [The folder in the catalog](../empty-disks.md#the-folder-in-the-catalog).
- **Test:** `tests/placement/test_tenure.py::test_another_folder_takes_nothing`, the case `new id and address-nothing`.
