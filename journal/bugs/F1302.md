# F1302: on a day without captures, any undo called off another tap's retraction

Status: fixed.

- **Found by** the recorded check of an independent tester, on `c5a8843d`.
- **How it showed:** East had been retracted, and the day's captures had expired. While `retract --tap west` ran, east's retraction was undone. West's failed as "called off", and west stayed in the day.
- **Cause:** On such a day a tap can only go whole, so every undo called off all the work, even an undo of files that had no part in it.
- **Fix:** The work is called off only if what stays retracted can't go without the undone files. The tester's script is now right.
- **Test:** `test_an_undo_on_a_day_without_captures_calls_no_other_taps_retraction_off` in `tests/simulation/test_retractions.py`.
