# T305: A change of folders makes a watcher forget a lost file

- **Found by** an independent tester of the taps.
- **How it showed:** Two watchers became one, or one went back to its earlier folders. It signed off a day with 57,548 of 61,148 packets. A test showed the same for a change of `--tap`.
- **Cause:** Only new notes took holds over, and only from the first other notes that had any of their files. A debt kept its old tap.
- **Fix:** Each start joins the debts of all notes of its folders. See [what a watcher believes](../what-a-watcher-believes.md).
- **Cost:** A start reads all of its user's notes, and keeps a few bytes for each debt that it has taken.
- **Test:** `test_a_hold_follows_its_folder_and_does_not_return_once_it_is_lifted` in `tests/client/test_joined_notes.py`.
