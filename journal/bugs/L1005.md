# L1005: Short files with a filler cost their cube

- **Found by** a tester of release 0.10.0.
- **How it showed:** Of 320 files of 30 packets, the first 80 took 4 s and the last 80 up to 69 s. A node grew to 500 MiB.
- **Cause:** A file of under 100 packets has no `start`, so it was read against every earlier one with its first packet. Each receipt stored those comparisons, and each answer carried them all.
- **Fix:** One file is another's beginning only if they have the same time at each index. Their samples nearly always show that they don't. The marks' hashes would show it too, but those depend on `--mirror`.
- **Test:** `test_files_with_one_filler_are_not_compared_with_each_other` in `tests/client/test_stray_times.py`.
