# P55: `salvage` never ends once an early copy has filled a lost append's gap, and then nor does `publish`

- **Found by** an independent tester of the fixes to taps and captures. It is a variant of [O39](O39.md).
- **How it showed:** Two files each lost the second of four appends, and the day was salvaged. A copy of one file's first three parts was sent, and the next `salvage` never ended. The other file was then sent whole, so that nothing was lost and `health` said "ok". `publish` still failed, and said that no copy of the first file's sound last append could be reached. Without the second `salvage` it succeeds.
- **Cause:** The copy had been compared with a later append, so `gather` in `work/gathering.py` left all the later ones out. It excused them only if their lost parent was in `may_leave_out`, but the audit no longer names a capture whose packets lie in a sound one. The failed salvage stayed in `Failure.salvage`, so each later round was one too.
- **Fix:** A lost receipt whose packets others have added is no gap, so its appends are added after those. A salvage lapses once it has failed three times with nobody asking again.
- **Cost:** None.
- **Test:** `test_a_salvage_adds_the_appends_after_a_gap_that_a_copy_has_filled` and `test_a_salvage_that_keeps_failing_ends_once_nobody_asks_for_it`, in `tests/simulation/test_lost_appends.py`. The tester's script passed unchanged.
