# O623: An early copy keeps a partly counted file's strays out

- **Found by** an independent tester of stray times.
- **How it showed:** A file overlaps the one before it, and is first sent while it grows. It then gets a stray in an expired day, and is counted in part. Its main day's captures go. The operator takes the old day back and sends the file again, as told, and hears that it "shares packets" with the file before it. The stray is not in the overlap. Nothing is counted wrongly, and the file stays on its tap.
- **Promise:** docs/archive.md says to take the day back, and to send the file again to count the rest.
- **Cause:** By reading, `_settle` in `plan/admission.py` looks up recorded runs under the file's own key, and only the early copy's key has one. So `_counted_parts` has the overlap read again, from a capture that is gone.
- **Suggested fix:** Also take the runs that were recorded for the file's earlier copies.
- **Fix:** None yet.
- **Test:** `tests/finds/core/o623_an_early_copy_keeps_strays_out.py`.
