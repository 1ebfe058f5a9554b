# J1: `delete --give-up` deleted a day that could be published

- **Found by** a review of the project's own records.
- **How it showed:** It deleted a day just after a re-send had healed it, and one whose captures were only on silent nodes.
- **Cause:** It took an earlier round's failure, together with a lost tile, for proof.
- **Fix:** The very capture that a round missed must be lost by a current audit, or have expired, and be in no sound snapshot. A failure from before a node's return doesn't count. A day also no longer counts as read before its audit is owed.
- **Cost:** It waits for silent nodes to be drained or given up on.
- **Test:** `test_a_day_is_not_given_up_while_a_resend_is_healing_it` and `test_a_day_with_lost_tiles_is_not_given_up_for_captures_that_are_only_out_of_reach`, in `tests/simulation/test_present_state.py`.
