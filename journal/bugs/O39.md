# O39: `salvage` called the sound appends after a lost one lost, and leaves them out

Status: open. The report is right, and the sum still lacks the sound appends.

- **Found by** an independent tester of the operator's tools.
- **How it showed:** The second of a file's four appends was lost. `salvage` listed three as lost, and its sum had 1,000 of the 3,000 stored packets.
- **Cause:** An append counts as evidence of all the packets before it, so it can't be added before its parent.
- **Fix:** `salvage` now names only the lost one as lost, and says that the others are sound, left out, and would go with `--give-up`. They are still not in its sum. Adding them was rejected on reading `Ledger.share_out`: the whole file, sent again, would start after the last counted append, and the lost stretch would count as covered by it. Its packets would then be in no round, with no alarm.
- **Cost:** One more field in the reply.
- **Test:** `test_a_salvage_tells_the_sound_appends_that_it_leaves_out_from_the_lost_one`, in `tests/simulation/test_lost_appends.py`. `tests/finds/operator/o39_salvage_drops_sound_appends.py` shows what is left.
