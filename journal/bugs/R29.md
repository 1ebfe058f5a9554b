# R29: `--from 09:01-09:02` and `--to 09:02.5` were taken for other times

- Found by: an independent tester of the clients and connectors.
- How it showed: They selected 0 packets for 60, and 121 for 150.
- Cause: `datetime.fromisoformat` reads the first as an offset, and a fraction of a minute as one of a second.
- Fix: A fraction needs seconds, a negative offset needs a date, and an offset must be one that a time zone has. A stretch outside the selected days is refused.
- Cost: `14:03-05:00` must be written with its date.
- Test: `test_a_time_that_would_be_taken_for_another_is_refused` in `tests/kept/test_refusals.py`.
