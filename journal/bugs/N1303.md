# N1303: Two watchers overwrite each other's notes of files that have one filler

Status: open. No fix was built, and its test is expected to fail.

- **Found by** an independent tester, with no fault.
- **How it shows:** Two watchers share a ledger, and all their files begin with the same record. A day is deleted and filled again in full, and then needs `send --done`. Nothing is lost.
- **Cause:** One row has all of a day's files that begin with one packet. A watcher that has changed a row passes over the stored one, and replaces it whole.
- **Left to try:** Note an acknowledgement again if its row was changed meanwhile. Merging the two rows is simpler, but by reasoning a short file and its longer self would then be two entries, which could hide another file's lack.
- **Test:** `test_two_watchers_that_note_files_with_one_filler_at_once_keep_both` in `tests/client/test_ledger.py`.
