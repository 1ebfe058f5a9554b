# C10: a day with lost data gained versions without end

- **Found by** an independent tester of the cluster's core.
- **How it showed:** With a tile and a capture lost, the day went from version 2 to 6 in 40 s, and the newest failed `verify`.
- **Cause:** After the try from the leaves had failed, the next took the damaged snapshot from memory and committed it unchanged.
- **Fix:** A round that is owed only for damage and has nothing to add checks the snapshot, and commits nothing. Any other commits only what passes the check of [C2](C2.md).
- **Cost:** A day with a lost tile takes in no later files until it is healed.
- **Test:** `test_a_day_that_cannot_be_mended_gains_no_version_until_it_can`, in `tests/simulation/test_present_state.py`.
