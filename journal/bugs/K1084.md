# K1084: Three needless holds that err on the safe side

- **Found by** the project's own records.
- **How it showed:** A day needs `send --done` if old notes can't be read at the upgrade, or if an unreadable file that is no capture leaves the folder. A file that a second cluster calls a copy is never removed.
- **Cause:** In the first two, nothing shows that no packet is lacking. A copy stays on its tap so that it can still be counted with `--separate`.
- **Fix:** **None is possible** without the operator's word, which `send --done` and `--separate` already give. An unreadable capture and an unreadable core dump can have the same name, size, owner and times, and go at the same moment. The watcher sees nothing else of either, so a rule that frees one's day signs off the other's short day. Unreadable notes may likewise name a lost file or none. And a file that a cluster calls a copy may be a second observation, of which that cluster keeps no byte, so removing it could lose packets.
- **Test:** `test_an_unreadable_file_that_was_no_capture_holds_nothing_once_it_has_gone` in `tests/client/test_lasting_holds.py`, an expected failure.
