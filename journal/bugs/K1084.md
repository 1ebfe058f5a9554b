# K1084: Three needless holds that err on the safe side

- **Found by** the project's own records.
- **How it showed:** A day needs `send --done` if old notes can't be read at the upgrade, or if an unreadable file that is no capture leaves the folder. A file that a second cluster calls a copy is never removed.
- **Cause:** In the first two, nothing shows that no packet is lacking. A copy stays on its tap so that it can still be counted with `--separate`.
- **Fix:** **Open,** and no fix was tried: each would put a guess in the place of a proof.
- **Test:** `test_an_unreadable_file_that_was_no_capture_holds_nothing_once_it_has_gone` in `tests/client/test_lasting_holds.py`, an expected failure.
