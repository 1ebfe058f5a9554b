# R260: `hypersum.read` counts a matrix twice if a link in its folder names it

- **Found by** an independent tester of the operator's tools, while trying the fix of [C230](C230.md).
- **How it showed:** A folder had `0.tar` with one packet, and a link `latest.tar` to it. `read` gave two packets, and said nothing. So it did with a hidden copy `.0.tar`.
- **Cause:** Every name that ended in `.tar` or `.grb` was read.
- **Fix:** `_distinct_matrices` in `analysis/algebra/foreign.py` keeps one name for each real file, and refuses a hidden one as it does a hidden subfolder. A copy under an ordinary name still counts, since two files may rightly be equal.
- **Cost:** None. No tester has tried this fix.
- **Test:** `test_a_matrix_in_a_folder_counts_once_under_all_its_names` in `tests/exports/test_foreign.py`.
