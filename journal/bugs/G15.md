# G15: a restore undid a revocation that an old catalog had confirmed

- **Found by** an independent tester of the guards and limits.
- **How it showed:** The revoked admin token worked again, and a new token didn't.
- **Cause:** Tokens came from the first history alone, and a revocation left no record.
- **Fix:** A revocation leaves a tombstone, and that of any history wins. A side history's new tokens are kept unless a revoked token could have made them. The rerun's copy of the script adds `--without 3` ([O20](O20.md)).
- **Cost:** One key for each revoked token, for good.
- **Test:** `test_revocations_of_both_histories_stand_and_new_tokens_unless_a_revoked_admin_could_make_them`, in `tests/simulation/test_side_histories.py`.
