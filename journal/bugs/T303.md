# T303: A watcher never signs off a day that was taken back

- **Found by** an independent tester of taps.
- **How it showed:** The watcher said that the day had been deleted, though it had every packet.
- **Cause:** An expiry counted as a deletion that took the tap's files.
- **Fix:** `Day.last_deletion` ignores expiries, and sign-offs, acknowledgements and doubts go by it. A day that 0.7.0 let expire has forgotten which it was, and still needs `send --done`.
- **Cost:** None.
- **Test:** `test_a_watcher_signs_off_a_day_that_came_back_but_not_one_that_was_given_up` in `tests/site/test_expired_days.py`.
