# H1309: A followed merge counted a file twice that begins with a filler

- **Found by** the tester of [H1302](H1302.md), with the same fuzzer.
- **How it showed:** A sorted merge began with the counted file's filler, and had that file's real packets in later appends. All of them counted twice.
- **Cause:** The last append was a merge only if it had all of the file, and the filler had gone with the first. A counted file of under 100 packets with the same filler was also taken for the append's own beginning.
- **Fix:** A last append that has all of a file's records in that file's own time is turned away, so the watcher sends the file whole. Only an append's own chain is passed over.
- **Test:** `test_a_merge_counts_nothing_twice_though_its_first_append_had_the_other_files_stray` in `tests/client/test_odd_appends.py`.
