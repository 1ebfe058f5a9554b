# W1105: `--take-over` can't end another user's claim

- **Found by** an independent tester.
- **How it showed:** It failed with "Operation not permitted".
- **Cause:** The claims' folder is sticky, or anybody who may read the spool could end any claim.
- **Fix:** The user writes the claim's time beside it, in a file of their own. That ends the claim only for that user's commands, and only until its watcher renews it.
- **Test:** `test_another_users_claim_is_ended_for_this_user_and_until_it_is_renewed` in `tests/client/test_two_clusters.py`.
