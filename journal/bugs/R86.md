# R86: After a killed export, `hypersum.read` of a folder's files adds the old rest to the new export

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** An export was killed at its last rename. `read(folder.glob("*"))` then gave 50 packets, where the old export had 20 and the new one 40. The matrix's path alone is read rightly.
- **Cause:** `Path.glob` lists hidden files, and J11's fix leaves both rests under hidden names. `_Reader.add_path` (`analysis/algebra/foreign.py`) skips the one that the matrix brought, and reads the other as a table of its own.
- **Fix:** `read` passes over every file with a name that an export uses only while it runs. That covers the unfinished matrix too, which was added in the same way. If it is given nothing else, it refuses.
- **Cost:** None.
- **Test:** `test_what_a_killed_export_leaves_in_a_folder_is_not_added` in `tests/exports/test_pairs.py`.
