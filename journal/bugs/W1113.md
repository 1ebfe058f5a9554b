# W1113: A deleted day that two hosts fill again is not signed off

- **Found by** an independent tester.
- **How it showed:** It needs `send --done`, as it did before ledgers signed for themselves.
- **Cause:** Each ledger's count of the files that it has sent again is compared with the whole tap's loss.
- **Fix:** The tap's record keeps each ledger's count and digest. Digests add up, and the day is taken to be refilled only if the sum is that of the lost files. So a file that two ledgers have sent can't stand in for another.
- **Cost:** If a file comes back longer or corrected, or from two of the ledgers, such a day still needs `send --done`.
- **Test:** `test_a_deleted_day_is_signed_off_once_each_ledger_has_sent_its_files_again` in `tests/client/test_several_watchers.py`.
