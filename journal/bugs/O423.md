# O423: The sign-off of an expired day never reaches the archive's readers

- **Found by** an independent tester of the fixes to the archive and a day's life.
- **How it showed:** A day expires without west's sign-off. West signs off, and the next run writes a new entry. The archive's readers are still told "no sign-off from west", as are the cluster's once the day is taken back and `publish` is run.
- **Promise:** An expired day "still takes sign-offs, withdrawals and silences, and the next run brings those to the archive's readers" (docs/archive.md). See [T304](T304.md).
- **Cause:** `Archive.manifest` in `archive/reading.py` applies an entry's withdrawals and silences, but never reads `Version.signed_off`.
- **Suggested fix:** Take the entry's signers out of the manifest's unsigned taps, there and in a take-back.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o423_expired_days_sign_off_reaches_no_reader.py`.
