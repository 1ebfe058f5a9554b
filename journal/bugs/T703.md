# T703: A pause at midnight within a followed file is told as a gap

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** One file has packets until 23:50, and again from 00:10. A watcher followed it while it was open, and every packet was counted. Readers were told that "east has no file from 23:49:57 to 24:00:00". If the watcher finds the same file closed, there is no caveat. Release 0.7.0 has it too.
- **Promise:** docs/caveats.md says that a file covers its time "with all its appends, and up to a midnight that it crosses". docs/taps.md says that a day depends only on which captures it has taken.
- **Cause:** `Coverage.adding` in `plan/coverage.py` carries a file up to midnight only if one receipt has packets of both days. When the midnight falls between two appends, as it nearly always does in a pause, only the later day hears of it.
- **Suggested fix:** Have a file's first append in a day leave a note with the day before, or have the watcher's sign-off name the files that went on.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t703_a_pause_at_midnight_in_a_followed_file_is_a_gap.py`.
