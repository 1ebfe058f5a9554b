# T1404: Two messages of a restarted watcher

Status: fixed.

- **Found by** a fault run, and a reader who followed the manual.
- **How it showed:** It signed a day off five minutes late without a word, and said that a silent link's empty file "may be written in place".
- **Cause:** It doesn't trust what a file showed before its start, since a wrong clock may have dated that file. The second message didn't ask whether the file had a packet.
- **Fix:** It says what it waits for after ten seconds. The wait stays: keeping what it had seen would take proof that the clock was not set back meanwhile, which no reboot leaves. The second message needs a packet.
- **Test:** `test_a_watcher_that_began_after_a_days_end_says_what_its_sign_off_waits_for` in `tests/client/test_lasting_holds.py`, and `test_a_silent_links_new_file_is_not_said_to_be_written_in_place` in `test_open_files.py`.
