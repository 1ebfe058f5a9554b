# C29: compacted appends were deleted though their replacement was lost

- **Found by** an independent tester of the cluster's core.
- **How it showed:** The copies of a compaction's upload were removed before a round listed it. The round committed, and the appends were deleted.
- **Cause:** The upload may be a minute old, and no audit covers it until it is listed.
- **Fix:** The round asks each holder for its blobs just before the commit, and drops the compaction if one is missing. From then on the upload is as safe as any that was acknowledged.
- **Cost:** One more round trip in a round that lists a compaction.
- **Test:** `test_appends_stay_if_their_compaction_is_lost_before_it_is_listed`, in `tests/simulation/test_lost_appends.py`.
