# Y1103: while nodes were only off, `delete` skipped the archive

- **Found by:** a tester of the new `delete`, before its release.
- **Showed:** Days that the home lacked were deleted with no check, and were nowhere once the nodes came back.
- **Cause:** A day that seemed lost was exempt, so that the advice to delete it would work unchanged. That was a guess at the operator's reason.
- **Fix:** No day is exempt. The advice for a lost day is now `delete --unarchived`.
- **Test:** `test_a_day_that_seems_lost_needs_a_word_too`, in `tests/site/test_deleting.py`.
