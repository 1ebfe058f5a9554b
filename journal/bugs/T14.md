# T14: The watcher never signed off after the day was deleted

- Found by: an independent tester of the taps and `build`.
- How it showed: The day was spooled again, and waited an hour.
- Cause: The notes kept the day as signed.
- Fix: A day is unsigned again whenever an append, a new file or new packets of it are acknowledged.
- Cost: A late file costs one more sign-off, which also ends a withdrawal.
- Test: `test_a_day_is_signed_off_again_once_it_has_been_deleted_and_spooled_again`, in `tests/client/test_sign_off.py`.
