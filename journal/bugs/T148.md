# T148: a file that was open and idle at the upgrade from 0.5.0 keeps a deleted day from being signed off

- **Found by** an independent tester of the taps.
- **How it showed:** A watcher of 0.5.0 followed a file, which didn't grow until after the new watcher's first look. The new one sent the rest. The day was deleted and the file was sent again, but the watcher refused to sign off, and asked for `send --done`. It signs off if the file has grown by that first look.
- **Cause:** The acknowledgement in a mark of 0.5.0 has no `head`. `Following._on_progress` passes it to `SentLog._note_file`, which keeps a second row for the file under the empty head. Nothing makes up for that row, so `sign_off` gives its old life.
- **Fix:** An acknowledgement without a `head` adds no file to the notes.
- **Cost:** If such a file never grows again and its day is deleted, the notes never knew it, so the day needs `send --done`.
- **Test:** `test_a_mark_of_release_050_leaves_no_file_in_the_notes_that_nothing_makes_up_for`, in `tests/client/test_sign_off.py`.
