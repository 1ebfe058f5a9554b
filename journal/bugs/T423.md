# T423: After a deletion, a new file makes up for a short one that began with the same filler

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** Each file began with one record of time 0. A day was deleted with a file of 91 packets, which was never sent again. After the tap's next file, the watcher signed off with 86,370 of 86,460 packets and no caveat. Release 0.7.0 refuses the second file instead.
- **Promise:** docs/taps.md says that a deleted day is held until each of its files is sent again, and that a first record with no time doesn't make two files pass for one ([D308](D308.md)).
- **Cause:** A file of under 100 packets is noted by its head alone. `SentLog._note_file` in `client/spool/notes.py` gives that entry to the next file with the same head, and counts it as sent again.
- **Suggested fix:** Take a short file's entry over only if its `first_us` is this file's too.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t423_a_new_file_makes_up_for_a_deleted_short_one.py`.
