# W1109: A writer that is declared later makes earlier days incomplete

- **Found by** an independent tester.
- **How it showed:** Each whole day of one writer got the caveat `writers`.
- **Cause:** The fix of [K1040](K1040.md) compared each day with today's number.
- **Fix:** A manifest notes the number of its own time, and the lower of the two counts. A new version of an earlier day still takes the new number.
- **Test:** `test_a_day_waits_for_each_ledger_of_its_tap` in `tests/client/test_several_watchers.py`.
