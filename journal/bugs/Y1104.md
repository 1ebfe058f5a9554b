# Y1104: a day that was taken back by name was set aside again

- **Found by:** a tester of the new `delete`, before its release.
- **Showed:** After a mistaken `--wrong` and a take-back, the second run withdrew the new life.
- **Cause:** The take-back forgot two digests, but an older entry's digest still led to the same manifest.
- **Fix:** A take-back notes that its manifest is not wrong, whatever names it, until the next `--wrong`.
- **Test:** `test_a_day_that_is_taken_back_by_name_after_a_mistake_stays`, in `tests/site/test_deleting.py`.
