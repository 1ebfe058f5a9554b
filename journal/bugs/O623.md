# O623: An early copy keeps a partly counted file's strays out

- **Found by** an independent tester of stray times.
- **How it showed:** A file overlaps the one before it, and is first sent while it grows. It then gets a stray in an expired day, and is counted in part. Its main day's captures go. The operator takes the old day back and sends the file again, as told, and hears that it "shares packets" with the file before it. The stray is not in the overlap. Nothing is counted wrongly, and the file stays on its tap.
- **Promise:** docs/archive.md says to take the day back, and to send the file again to count the rest.
- **Cause:** `_settle` in `plan/admission.py` looks up recorded runs under the file's own key, and only the early copy's key has one. So `_counted_parts` has the overlap read again, from a capture that is gone.
- **Fix:** In a day that has the file already, a run that ended within an earlier copy counts as its own, if the other file has gone.
- **An attempt that failed:** Using such runs only to spare the reading counted a stray twice that lay within one, as a property test showed. They must leave packets out too.
- **Cost:** None.
- **Test:** `test_an_early_copys_overlap_does_not_keep_its_files_strays_out` in `tests/site/test_archive_home.py`.
