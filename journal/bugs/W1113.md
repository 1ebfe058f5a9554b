# W1113: A deleted day that two hosts fill again is not signed off

- **Found by** an independent tester.
- **How it showed:** It needs `send --done`, as it did before ledgers signed for themselves.
- **Cause:** Each ledger's count of the files that it has sent again is compared with the whole tap's loss.
- **Fix:** **Open.** A sum over the ledgers would count a file twice that two of them have sent, and could then sign a short day off.
- **Test:** `test_a_deleted_day_is_signed_off_once_each_ledger_has_sent_its_files_again` in `tests/client/test_several_watchers.py`, an expected failure.
