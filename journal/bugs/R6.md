# R6: `hunt` took hours that were yet to come as absent

- Found by: an independent tester of the readers and exports.
- How it showed: At 10:20, one packet stamped 23:30 made every tap a `quiet-tap` for hours 11 to 21.
- Cause: The last hour with any packet overruled the clock.
- Fix: Hours after the snapshot's own time are never taken as arrived, in `hunt` and in the gaps of `taps`.
- Cost: None.
- Test: `tests/analysis/test_hours_to_come.py`.
