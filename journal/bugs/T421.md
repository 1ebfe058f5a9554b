# T421: A hold is forgotten if its folder is spelled otherwise after a change of folders

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** A watcher of `../east` held a day for a lost file. It was started again with that folder's whole path and a second folder, and signed the day off with 86,370 of 89,370 packets and no caveat. A symbolic link in the first path does the same. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that after a change of folders, whatever held a sign-off in those folders still holds it ([T305](T305.md)).
- **Cause:** A debt keeps `path.absolute()`, and `NotesFile.has` in `client/spool/notes_file.py` compares that with the folders as text. The notes themselves are known by real paths.
- **Suggested fix:** Compare the real paths of the folders too, and store them with each debt.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t421_another_spelling_of_a_folder_forgets_its_hold.py`.
