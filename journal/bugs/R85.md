# R85: `hunt --tap` refuses a tap that was dead all day

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** East had a full day, and no packet on the next. `hunt DAY` reports it. `hunt DAY --tap east` fails with "has no tap 'east'", and `hunt --follow --tap east` prints a note and posts nothing. That is so in a folder, and on a cluster where the tap isn't listed.
- **Cause:** R50's fix needs the tap in the day's manifest, and its test puts it there as signed off. `View.of_taps` and `Follower._hunt` know only that day's taps, and not those of the baseline.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r85_hunt_of_an_absent_tap.py`.
