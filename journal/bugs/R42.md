# R42: `hunt` reports nothing when a lone tap falls to just over 1% of its traffic

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: A `quiet-tap` is reported when a tap sees under a quarter of what its other hours, its latest earlier day and the other taps suggest. This is what is left of R23.
- How it shows: The only tap has 3,000 packets an hour for a day and 14 hours, and then 40 an hour, as a mirror port does that still gets broadcasts. `hunt` has no finding of any kind, and no note. With 0 or 20 an hour it reports the tap.
- Cause: `analysis/hunt/findings.py`, `quiet_taps`, lets a tap with over `DEAD_SHARE` set the hour's level, by which it is itself judged. So a lone tap, or most taps together, can't be quiet between 1% and 25%. Those hours are also left out of the rule for slumps. docs/hunting.md doesn't mention the 1%.
- Suggested fix: Set the level from the other taps alone. Where there is none, compare with the same hour of the latest earlier day, which also tells a quiet night from a dead tap.
- Script: `tests/finds/readers/r42_trickle_hides_a_lone_dead_tap.py`.
