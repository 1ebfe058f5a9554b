# H41: a compaction could be listed without a shard that a restarted holder had lost

- **Found by** a reading of the fix of [H2](H2.md). It was shown only in the simulation, with a delay put in.
- **How it showed:** A holder said that it had its shard, and restarted without it while the round waited for the other holders' answers. The compaction replaced its appends, one shard short until the next audit.
- **Cause:** A round asks the holders before it lists a compaction, which catches every earlier loss. But it didn't compare their boots as it committed, and the audit after the restart knew of no receipt.
- **Fix:** `Compact` returns the holders' boots, and the step that commits compares them. If one differs, the appends stay and are compacted again.
- **Cost:** A holder's restart wastes the compactions that wait for a round, and may make one round start again.
- **Test:** `test_a_compaction_is_not_listed_if_a_holder_restarts_without_its_shard`, in `tests/simulation/test_lost_appends.py`. Only its case with `has_answered` fails without the fix.
