# R68: `--to 00:00` selected no packet, and said nothing

- Found by: an independent tester of the readers.
- How it showed: `drill DAY --to 00:00` printed no rows, where the day's end was meant.
- Cause: The check for a time outside the days let their first moment pass.
- Fix: It is refused, and the message names `24:00`.
- Cost: None.
- Test: `test_a_time_that_ends_as_the_day_begins_is_refused` in `tests/analysis/test_surprises.py`.
