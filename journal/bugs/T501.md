# T501: A hold is forgotten if its folder is renamed, or is reached through a link in a watched folder

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A watcher of `old/east` held a day for a lost file. `old` was renamed to `new`, and a watcher of `new/east` signed the day off with 86,370 of 89,370 packets and no caveat. So did a watcher of a folder that has a symbolic link to `old/east`. By reading, a container that gets its volume under another path does the same. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that after a change of folders, whatever held a sign-off in those folders still holds it, also if their paths are spelled otherwise. This is a variant of [T421](T421.md).
- **Cause:** `NotesFile.find` in `client/spool/notes_file.py` goes only by paths, and knows only the real paths of the folders that were given. `_placed` in `holds.py` drops a debt that it can't place, even when the inodes show that both notes are of one folder.
- **Fix:** A debt notes its folder's identity, and is looked for among all the folders that a watcher reaches. If the folder is nowhere to be found, the debt holds whoever may have it. See [what a watcher owes](../debts.md#a-debt-goes-with-its-folder). A missing disk's hold had the same fault after a change of `--tap`, and is fixed too.
- **Cost:** A start walks the folders once more. A folder that has vanished with an unsent file can hold another tap's day needlessly. The watcher names the file, and `send --done` settles it.
- **Test:** `test_a_hold_goes_with_a_folder_that_is_moved`, `test_a_hold_is_found_through_a_link_in_a_watched_folder`, `test_a_subfolder_that_is_renamed_under_a_running_watcher_keeps_its_hold` and `test_a_missing_disk_holds_its_folder_under_any_name` in `tests/client/test_joined_notes.py`.
