# B1101: `retract` took an equal file that 0.10.0 had acknowledged

Status: fixed.

- **Found by** a tester of the upgrade from 0.10.0.
- **How it showed:** Another tap had sent the same file and removed it. After the upgrade, retracting the first tap asked nothing, and the only copy went.
- **Cause:** Receipts without notes of equal files were recognised by lacking a span, and those of 0.10.0 have one.
- **Fix:** A day records from which receipt on such notes are kept (`Day.equals_from`). All earlier ones need `--equal-too`.
- **Test:** `test_what_an_earlier_release_took_goes_only_on_the_operators_word`, in `tests/build/test_retract.py`, on a folder that the released 0.10.0 wrote.
