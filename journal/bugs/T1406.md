# T1406: A hold from another cluster's ledger was never paid by a compressed file

Status: fixed.

- **Found by** an independent tester, as a lead.
- **How it showed:** A whole day needed `send --done`.
- **Cause:** A compressed file is measured only if another form of it is known, and the hold came after it was sent.
- **Fix:** Taking holds measures the files that are like them. One that has been removed by then can't be measured, and its day still needs `send --done`.
- **Test:** `test_a_hold_from_another_clusters_ledger_is_paid_by_a_compressed_file_that_was_sent_before` in `tests/client/test_lasting_holds.py`.
