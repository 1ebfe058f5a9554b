# D1105: `-n` didn't bound the table's `drill`

- **Found by** a tester of the table's readers, before its release.
- **How it showed:** With 21 million sources, `-n 100000` failed and advised giving `-n`.
- **Cause:** The largest rows of every chunk were kept.
- **Fix:** They are cut down to the largest of all as they come. With `--proto`, and neither `proto` nor `service` listed, all rows were still held, since a link's protocols could lie in two chunks. Now only a chunk's last link waits for the next.
- **Test:** `test_a_ranking_holds_little_more_than_the_rows_that_it_lists`, in `tests/analysis/test_table_edges.py`.
