# R42: `hunt` reports nothing when a lone tap falls to just over 1% of its traffic

- Found by: an independent tester of the readers' fixes.
- How it showed: The only tap has 3,000 packets an hour for a day and 14 hours, and then 40 an hour, as a mirror port does that still gets broadcasts. `hunt` has no finding of any kind, and no note. With 0 or 20 an hour it reports the tap.
- Cause: `analysis/hunt/findings.py`, `quiet_taps`, lets a tap with over `DEAD_SHARE` set the hour's level, by which it is itself judged. So a lone tap, or most taps together, can't be quiet between 1% and 25%. Those hours are also left out of the rule for slumps. docs/hunting.md doesn't mention the 1%.
- Fix: A tap doesn't set an hour's level if it has under a quarter both of that hour on its latest earlier day and of its own other hours. Without an earlier day the limit is a 32nd of its median hour, since a night may be that quiet.
- Cost: If all taps fall that far together for part of a day, each is reported.
- Test: `test_a_lone_tap_that_falls_to_a_trickle_is_quiet_unless_it_does_so_every_day` in `tests/analysis/test_hunt.py`.
