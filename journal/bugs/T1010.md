# T1010: Three ways for a whole day to be held for good

- **Found by** an independent tester.
- **How it showed:** After a restart: an unfinished copy was removed, a file gave back its room and was compressed, or a ledger was damaged after an upgrade.
- **Cause:** The first and third rested on what only the process or the ledger knew. The second compared a length that had the zeros.
- **Fix:** The record says that a copy is broken off, and how many zeros a file ends with. The second copy says that old notes were taken. A new token with a new authority still takes old notes again.
- **Test:** Two in `tests/client/test_lasting_holds.py`, and `test_old_notes_are_not_taken_again_after_damage_to_the_ledger` in `tests/releases/test_watcher_notes.py`.
