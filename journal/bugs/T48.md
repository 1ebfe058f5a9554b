# T48: A tap whose clock is a day ahead for a moment signs today off, and that stands once the clock is right

- Found by: an independent tester of the fixes to taps and captures.
- Promise: SEND-18. A watcher signs off once the UTC day has ended.
- How it showed: With its clock a day ahead, a tap captures ten packets and its watcher signs off the real today. The clock is put right, and the watcher sends appends of today's open file. The day still lists the tap as signed off, so its close won't wait for that tap, and readers won't be told that it is missing.
- Cause: The watcher judges the day's end by the tap's clock alone, and `Day.signed` refuses only a day that hasn't begun. `note_days` then marks the day unsigned in the notes, but nothing takes the cluster's sign-off back.
- Fix: A watcher's sign-off says that the day has `ended`, and the coordinator refuses that if its own clock is over ten seconds short of it. The watcher tries again every minute. `--done` is as before.
- Cost: `sign-off` has a new optional field. A tap whose clock is over ten seconds ahead signs off up to a minute after midnight. Watchers of earlier releases don't send the field, and keep the bug.
- Test: `test_a_tap_whose_clock_is_ahead_does_not_sign_off_a_day_that_is_still_going_on`, in `tests/client/test_sign_off.py`.
