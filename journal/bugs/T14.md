# T14: The watcher never signed off after the day was deleted

Status: open in part. If other files take the place of the deleted ones, the watcher says that it won't sign the day off, and `send --done` must. `tests/finds/taps/t14_no_sign_off_after_delete.py` shows that.

- Found by: an independent tester of the taps and `build`.
- How it showed: The day was spooled again, and waited an hour.
- Cause: The notes kept the day as signed.
- Fix: A day is unsigned again whenever an append, a new file or new packets of it are acknowledged.
- What is left: [C53](C53.md)'s fix brought this back for a day whose old files don't all return. To the watcher, a corrected file looks just like a late one beside deleted files, and signing that day off would call an incomplete day complete. So the wait was kept as the lesser harm.
- Cost: A late file costs one more sign-off, which also ends a withdrawal.
- Test: `test_a_day_is_signed_off_again_once_it_has_been_deleted_and_spooled_again`, in `tests/client/test_sign_off.py`.
