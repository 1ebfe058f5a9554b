# F1301: Two watchers of one tap deadlocked on their ledger

Status: fixed.

- **Found by** an independent tester, with no fault.
- **How it showed:** At about one rotation in 15, one watcher couldn't write the ledger for 10 s, and went on removing files. If it was killed then, such a file passed for lost, and two whole days needed `send --done`.
- **Cause:** A writer chose SQLite's exclusive locking mode before it began its transaction. In that mode one that waits keeps its shared lock, so the other can't commit.
- **Fix:** The mode is chosen once the transaction has begun. A watcher that is locked out removes nothing meanwhile, unless its spool is full.
- **A race beside it:** A watcher whose sign-off of a deleted day was refused noted that none was owed, even if the other had met a file of it meanwhile. The tester guessed that from one run, and a test has shown it. It now reads the ledger again first.
- **Tests:** `test_a_writer_that_waits_for_the_ledger_does_not_keep_the_other_from_finishing` in `tests/client/test_ledger.py`, and `test_a_watcher_that_is_locked_out_of_its_ledger_removes_only_from_a_full_disk` and the next in `test_lasting_holds.py`.
