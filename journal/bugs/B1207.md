# B1207: a restore that kept one retracted file brought back the day's others too

Status: fixed.

- **Found by** an independent tester of the fix to [E1102](E1102.md), before its release.
- **How it showed:** One history had retracted two files, and in the other a second tap had sent one of them. After the restore both counted, and to retract the unrelated one again was refused.
- **Cause:** A day's retracted files went all together or not at all.
- **Fix:** A round leaves out just those on which no file rests that the operator hasn't given up (`leaving` in `work/retracting.py`). So `retract` is no longer refused for another file's sake either.
- **The rest of it:** That round needs the capture of the file that stays, which the retracting history used to delete. It now [keeps it](../retractions.md#a-retraction-destroys-nothing-that-an-unheard-history-may-need). If a fault has taken it, all stay and readers are told, since a round that waited would keep every late file out.
- **Test:** `test_only_that_file_stays_and_readers_are_told_of_each_that_does` in `tests/simulation/test_retractions.py`, under a judge that follows both histories.
- **A changed test:** `test_nothing_takes_an_equal_file_that_came_after_a_retraction_was_called_off` wanted that refusal. It now checks that the other file goes, and that the needed one keeps its packets and its capture.
