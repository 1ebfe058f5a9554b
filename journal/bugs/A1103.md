# A1103: a retraction in one day left the file out of its other day too

Status: fixed.

- **Found by** a tester of `retract`, before its release.
- **How it showed:** The other day was deleted and sent again. `send --done` left the file out as a copy, and signed off a day with 8,600 of 12,600 packets. A second tester found the same, as B1108.
- **Cause:** The first day that barred the file answered for all its days.
- **Fix:** Its other days judge it. If one lacks its packets the file is refused, which holds the sign-off and says what settles it. Counting it in those days alone would need an acknowledgement that says to keep the file and still sign off.
- **Test:** `test_a_file_that_one_day_has_retracted_is_not_passed_over_while_another_lacks_it`.
