# F24: a receipt of a file that had grown since listed no windows

Status: fixed, in the product. The tests are unchanged.

- **Found by** a full run of CI. These failed with "should have the windows": `test_faults_break_no_promise_and_planted_errors_are_caught` and `test_a_restore_under_load_keeps_every_blob_and_revocation_and_obeys_no_late_call` in `tests/faults/test_faults.py`, and `test_analysts_get_the_truth_while_machines_fail` in `tests/faults/test_analysts.py`.
- **Cause:** The first fix of [G1003](G1003.md) moved a shared window to the later receipt's list. The manual says that only appends do that, and the judge follows the manual.
- **Fix:** Both receipts list the window again, and only the totals count it once.
