# T48: A tap whose clock is a day ahead for a moment signs today off, and that stands once the clock is right

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: SEND-18. A watcher signs off once the UTC day has ended.
- How it shows: With its clock a day ahead, a tap captures ten packets and its watcher signs off the real today. The clock is put right, and the watcher sends appends of today's open file. The day still lists the tap as signed off, so its close won't wait for that tap, and readers won't be told that it is missing.
- Cause: The watcher judges the day's end by the tap's clock alone, and `Day.signed` refuses only a day that hasn't begun. `note_days` then marks the day unsigned in the notes, but nothing takes the cluster's sign-off back.
- Suggested fix: Have a watcher's sign-off say that the day has ended, and let the cluster refuse that by its own clock. `--done` can stay as it is.
- Script: `tests/finds/taps/t48_wrong_clock_signs_today_off_for_good.py`.
