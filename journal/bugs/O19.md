# O19: a restore over a gap left no admin token

- **Found by** an independent tester of the operator's tools.
- **How it showed:** The first admin token was refused for good, though it had never been revoked.
- **Cause:** Tokens came from the journal alone, whose oldest part was lost.
- **Fix:** Labels remember the admins' digests, and the start of every token's. Over a gap, those decide. With no admin left, `admin_token` of `cluster.toml` is made one, unless it has a tombstone.
- **Cost:** About 150 bytes of the label for each admin, and 8 for each token.
- **Test:** `test_a_restore_over_a_gap_keeps_the_admins_and_revives_no_token`, in `tests/simulation/test_side_histories.py`.
