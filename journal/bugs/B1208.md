# B1208: after a restore, no reader was told that retracted files counted again

- **Found by** an independent tester of the fix to [E1102](E1102.md), before its release.
- **How it showed:** As in [B1207](B1207.md), but the history that had the files also had the highest version. No command mentioned them.
- **Cause:** Only a round lists retractions in a manifest, and none was owed.
- **Fix:** A published day that keeps a retracted file owes a new version, which needs no capture.
- **Cost:** Each restore gives such a day a version with the same counts, and skips a number.
- **Test:** `test_only_that_file_stays_and_readers_are_told_of_each_that_does` in `tests/simulation/test_retractions.py`.
