# T121: a stray packet of the next day brings a sign-off forward if its file grows after midnight

- **Found by** an independent tester of the taps. It is a variant of [T101](T101.md).
- **How it showed:** rsync copied a growing capture to a watcher's folder. It had one packet dated tomorrow, and was acknowledged before midnight. The next copy, just after midnight, added only packets of the old day. The day was signed off at once and published as complete, with 2,000 of 3,000 packets. Without the stray, the watcher waited.
- **Cause:** `SentLog.note_days` in `client/sent_log.py` drops the mark of an early day if the file has any new packets, of whichever day. `Watcher._on_outcome` calls all the days of a file that is sent whole `anew`.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t121_stray_in_a_grown_file.py`.
