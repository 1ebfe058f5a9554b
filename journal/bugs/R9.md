# R9: `packets` and `drill` failed when a node restarted

- Found by: an independent tester of the readers and exports.
- How it showed: Both exited 1 with "its version may have expired", and `drill` had printed some rows.
- Cause: Only the making of scratch was tried again, and not its fetching.
- Fix: The work is done again, and the output goes on after the last packet, row or window that was given. Three losses in a row with nothing new end the command.
- Cost: None.
- Test: `test_an_answer_goes_on_when_its_scratch_is_damaged_or_lost` in `tests/kept/test_scratch.py`.
