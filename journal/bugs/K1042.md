# K1042: A watcher that stops while it can't read its folder holds nothing

- **Found by** the project's own records.
- **How it showed:** The other watcher signed off.
- **Cause:** Blindness was a lock, which ended with the process.
- **Fix:** That of [T1002](T1002.md).
- **Test:** `test_a_stopped_watchers_folder_holds_the_day_only_while_it_cannot_be_read` in `tests/client/test_several_watchers.py`.
