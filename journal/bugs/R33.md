# R33: `taps --hour` gave the whole day's packets

- Found by: an independent tester of the clients and connectors.
- How it showed: A tap with 10 packets in hour 9 and 30 in hour 10 showed 40 for `--hour 9`.
- Cause: The report never read the selected hours.
- Fix: `packets` and `gaps` are those of the selected hours.
- Cost: None.
- Test: `tests/analysis/test_hours_to_come.py`.
