# R530: An outage that goes on through midnight is dropped, or listed twice

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A server that is always on falls silent at 20:00, and stays so. The next day's `hunt --all` lists nothing of it, and a hunt of both days gives only hours 20 to 23, as if it had come back. A tap that is quiet from 20:00 to 04:00 is instead listed twice in that range, under two ids and with no `since`. Release 0.7.0 has both too.
- **Promise:** docs/hunting.md says that what goes on through midnight keeps its `id`, has its first day in `since`, is news for three more days, and is listed once in a range of days.
- **Cause:** `silences` in `analysis/hunt/rules.py` and `quiet_taps` in `taps.py` know no `run`. The outage's first hours become the host's history, so it no longer counts as always on.
- **Fix:** An inside address's silence that has gone through up to three midnights is judged against the days before it began, as a rise is. `tap_outages` hunts the days before for a tap that is quiet in hour 0, and gives it the id that it had then.
- **An option that failed:** The same for outside addresses, which count without `--home`. Scanners that had come by for four days seemed always on in the shortened baseline, and a quiet day of the campus of 200 had 2.48 findings instead of 2.40.
- **Cost:** A site with public addresses needs `--home` for it. A follower no longer repeats a dead tap on its next three days. It does so again on each day after those.
- **Test:** `tests/analysis/test_hunt_outages.py`.
