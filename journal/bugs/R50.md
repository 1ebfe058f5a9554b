# R50: `hunt --tap` said that nothing stood out when that tap was dead

- Found by: an independent tester of the clients and connectors.
- How it showed: East had a full day, and no packet on the next. `hunt DAY` reported it, and `hunt DAY --tap east` had no finding. The same held on an unfinished day for a tap that had died some hours before.
- Cause: A tap's view has only the hours in which that tap has packets. So the hunt took its last hour for the day's newest, and had no hours at all to judge if it had none.
- Fix: The day's newest hour and its quiet taps come from the manifests of all taps. The chosen taps' findings are kept.
- Cost: None.
- Test: `test_a_hunt_of_one_tap_finds_that_it_is_dead` in `tests/analysis/test_dead_tap.py`.
