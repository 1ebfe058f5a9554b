# R85: `hunt --tap` refuses a tap that was dead all day

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** East had a full day, and no packet on the next. `hunt DAY` reports it. `hunt DAY --tap east` fails with "has no tap 'east'", and `hunt --follow --tap east` prints a note and posts nothing. That is so in a folder, and on a cluster where the tap isn't listed.
- **Cause:** R50's fix needs the tap in the day's manifest, and its test puts it there as signed off. `View.of_taps` and `Follower._hunt` know only that day's taps, and not those of the baseline.
- **Fix:** `hunt` takes a tap that its baseline knows, and `--follow` hunts every tap that it was given. A finding's command names only taps that its day has.
- **Cost:** None. In Python, `day.tap(NAME)` still refuses a tap that the day lacks, since no baseline is known yet, and `day.hunt()` reports it.
- **Test:** `test_a_hunt_of_one_tap_finds_that_it_is_dead` in `tests/analysis/test_dead_tap.py`.
