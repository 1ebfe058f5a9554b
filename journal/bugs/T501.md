# T501: A hold is forgotten if its folder is renamed, or is reached through a link in a watched folder

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A watcher of `old/east` held a day for a lost file. `old` was renamed to `new`, and a watcher of `new/east` signed the day off with 86,370 of 89,370 packets and no caveat. So did a watcher of a folder that has a symbolic link to `old/east`. By reading, a container that gets its volume under another path does the same. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that after a change of folders, whatever held a sign-off in those folders still holds it, also if their paths are spelled otherwise. This is a variant of [T421](T421.md).
- **Cause:** `NotesFile.find` in `client/spool/notes_file.py` goes only by paths, and knows only the real paths of the folders that were given. `_placed` in `holds.py` drops a debt that it can't place, even when the inodes show that both notes are of one folder.
- **Suggested fix:** Note each folder's identity beside its real path, and place a debt by that, among the linked subfolders too. Keep a debt of a shared folder that can't be placed.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t501_a_renamed_folder_forgets_its_hold.py`.
