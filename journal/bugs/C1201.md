# C1201: retracting a file that passes midnight overstated its second day's possible drops

- **Found by** two independent testers of the fix to [B1252](B1252.md), before its release.
- **How it showed:** One file had a counter's last reading before midnight, and was retracted from its second day only. That day's readers were told of "up to 1,010" drops, where 10 is the bound.
- **Cause:** The second day had that reading only in the file's own receipt.
- **Fix:** A retraction that takes such a reading away gives the day the last one that the day before still has.
- **The option that lost:** Giving every such reading a receipt of its own at the upload is simpler. But it would stay when a wrong file leaves both days, and could then hide real drops.
- **Cost:** A retraction from a day with drop counters loads the day before's receipts. If that day has gone, the bound stays loose, and true.
- **Test:** `test_nor_does_that_reading_go_if_the_retracted_file_passes_midnight_and_states_it` in `tests/analysis/test_drops.py`, and the last test of `tests/client/test_drops.py`.
