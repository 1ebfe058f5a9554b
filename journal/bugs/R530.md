# R530: An outage that goes on through midnight is dropped, or listed twice

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A server that is always on falls silent at 20:00, and stays so. The next day's `hunt --all` lists nothing of it, and a hunt of both days gives only hours 20 to 23, as if it had come back. A tap that is quiet from 20:00 to 04:00 is instead listed twice in that range, under two ids and with no `since`. Release 0.7.0 has both too.
- **Promise:** docs/hunting.md says that what goes on through midnight keeps its `id`, has its first day in `since`, is news for three more days, and is listed once in a range of days.
- **Cause:** `silences` in `analysis/hunt/rules.py` and `quiet_taps` in `taps.py` know no `run`. The outage's first hours become the host's history, so it no longer counts as always on.
- **Suggested fix:** Judge a silence that begins at midnight against the days before it began, as `rises` does. Give a quiet tap the id of the day before if that ended quiet.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r530_an_outage_through_midnight_is_dropped_or_doubled.py`.
