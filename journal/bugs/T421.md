# T421: A hold is forgotten if its folder is spelled otherwise after a change of folders

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** A watcher of `../east` held a day for a lost file. It was started again with that folder's whole path and a second folder, and signed the day off with 86,370 of 89,370 packets and no caveat. A symbolic link in the first path does the same. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that after a change of folders, whatever held a sign-off in those folders still holds it ([T305](T305.md)).
- **Cause:** A debt kept `path.absolute()`, and `NotesFile.has` in `client/spool/notes_file.py` compared that with the folders as text. The notes themselves are known by real paths.
- **Fix:** Notes keep the real path of each folder as it was given, so a link may even have gone since. `NotesFile.find` turns a noted folder into this watcher's spelling, and a debt gets that path and its tap. The rule of [T501](T501.md) has since replaced this.
- **Cost:** One more entry for each folder. The notes of 0.7.0 have none, so their links must still be there.
- **Test:** `test_a_hold_outlasts_another_spelling_of_its_folder` in `tests/client/test_joined_notes.py`.
