# T1407: `send --remove-sent` removed a file that it could not note in a locked ledger

Status: fixed.

- **Found by** an independent tester, as a lead.
- **How it showed:** The watcher took the file for lost, and its whole day needed `send --done`.
- **Cause:** A ledger's failures stop no removal, since on a full disk that is what makes room.
- **Fix:** While the ledger is locked the file stays, and `send` ends with status 1 if it still is. After any other failure, the ledger is tried again once the files have gone.
- **Test:** `test_a_file_that_send_could_not_note_in_a_locked_ledger_stays_and_holds_nothing` in `tests/client/test_lasting_holds.py`.
