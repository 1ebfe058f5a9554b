# T705: A deleted day is never signed off if a short file had another's filler

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** Two files of 31 packets began with the same record of time 0. Their day was deleted, and both were sent again in full. The watcher then said that the day "has been deleted with files that east hasn't sent again". It takes only one file of under 100 packets after any other with that filler. Nothing is lost, but the day needs `send --done`. Release 0.7.0 refuses the second file. It is a gap in the fix of [T423](T423.md).
- **Promise:** docs/taps.md says that a deleted day is held until each of its files is sent again, and that a first record with no time doesn't make two files pass for one.
- **Cause:** `SentLog._note_file` in `client/spool/notes.py` passes over a file without a `start` if its first packet is in `started`. So the second file is never noted, though its longer head shows that it begins no noted file.
- **Fix:** It is passed over only if a noted file's head may be its own. A long file's head is taken from its record, which the ledger has for the last 10,000 removed files. Noting it beside its `start` was tried first ([H1307](H1307.md)).
- **Test:** `test_a_short_file_with_anothers_filler_makes_up_for_itself` in `tests/client/test_stray_beginnings.py`.
