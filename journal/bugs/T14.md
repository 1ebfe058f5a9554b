# T14: The watcher never signed off after the day was deleted

- Found by: an independent tester of the taps and `build`.
- How it showed: The day was spooled again, with a corrected file in place of the old one, and waited an hour.
- Cause: The notes kept the day as signed. Later, [C53](C53.md)'s fix had them wait for the very same files, since a corrected file looked like a late one.
- Fix: A day is unsigned again whenever more of it is acknowledged. A file makes up for a deleted one if it begins in the same microsecond and has at least as many packets, which a late file doesn't. It makes up for only one.
- Not covered: A correction that moves the first packet's time or drops packets can't be told from a late file or a partial copy. The watcher then says to use `send --done`. Two captures of one tap that begin in the very same microsecond can stand in for each other.
- Cost: The watcher reads each new file's first packet once more. A late file costs one more sign-off, which also ends a withdrawal.
- Test: `test_a_day_is_signed_off_again_once_it_has_been_deleted_and_spooled_again`, `test_a_corrected_file_takes_the_place_of_one_that_began_at_the_same_instant` and the one after it, in `tests/client/test_sign_off.py`.
