# T1405: A watcher never sent a file that it had once guessed to be closed

Status: fixed.

- **Found by** an independent tester, as a lead.
- **How it showed:** A watcher that doesn't own its files left a folder's newest one unsent, and its day unsigned, for as long as no newer came.
- **Cause:** A file that has been closed may be written over, so it is read only as it grows. That was also concluded from a mere guess.
- **Fix:** After a guess its past is unknown, as after a restart, so it is read once it has been still for five minutes.
- **Test:** `test_a_file_that_was_only_guessed_to_be_closed_is_read_once_it_is_still` in `tests/client/test_open_files.py`.
