# R86: After a killed export, `hypersum.read` of a folder's files adds the old rest to the new export

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** An export was killed at its last rename. `read(folder.glob("*"))` then gave 50 packets, where the old export had 20 and the new one 40. The matrix's path alone is read rightly.
- **Cause:** `Path.glob` lists hidden files, and J11's fix leaves both rests under hidden names. `_Reader.add_path` (`analysis/algebra/foreign.py`) skips the one that the matrix brought, and reads the other as a table of its own.
- **Fix:** None yet.
- **Test:** None yet. It shows if `strace` kills an export over an older one at its fourth rename.
