# D311: A watcher passes over other notes that are locked or damaged

- **Found by** a review of the code.
- **How it showed:** In a test, a watcher with other folders started before the old one had ended, and signed off a day that the old one held.
- **Cause:** `NotesFile._others` skipped whatever SQLite would not read.
- **Fix:** It reads the second copy of their holds. If that is damaged too, all days so far need `send --done`.
- **Cost:** Notes that are damaged in both copies hold the days so far of each of that user's watchers, once, since nothing shows whose they were.
- **Test:** `test_a_watcher_that_starts_before_the_old_one_has_ended_gets_its_holds` and `test_damage_to_the_old_notes_lifts_no_hold` in `tests/client/test_joined_notes.py`.
