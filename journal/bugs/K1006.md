# K1006: An empty folder joined while a catalog of 0.4.0 was migrated

- **Found by:** The project's own review.
- **How it showed:** Only by reading. The new catalog doesn't list the old nodes at first, so an empty folder was compared with none.
- **Cause:** The check needed the catalog's list.
- **Fix:** During a migration, an empty folder that isn't listed needs a word. A control node also compares itself with the old list.
- **Test:** `tests/placement/test_tenure.py::test_an_unlisted_empty_folder_waits_during_a_migration`.
