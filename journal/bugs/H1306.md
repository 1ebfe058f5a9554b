# H1306: `--remove-sent` removed a file whose packets an expired day lacked

Status: fixed, before any release.

- **Found by** an independent tester of the fix to [F1303](F1303.md).
- **How it showed:** A file that passes midnight was retracted from its first day, and that was undone. The day expired before the file was sent again. The cluster confirmed the file, and its tap removed it.
- **Cause:** That fix knew only deletions and lost records as ways for a day to lose a receipt.
- **Fix:** An expired day vouches for no file with the first packet of one that it has ever had retracted.
- **Test:** `test_an_append_needs_proof_that_the_expired_day_had_its_beginning` in `tests/client/test_expired_midnights.py`.
