# T302: One stray packet in an expired day has today's whole file refused

- **Found by** an independent tester of taps.
- **How it showed:** As [P303](P303.md), through a watcher: none of today's 10,000 packets counted.
- **Cause:** As P303.
- **Fix:** As P303. The tester's script waits for the stray day to expire, which it no longer does. A copy that waits until `archive` says why the day stays, or until it expires, passes.
- **Cost:** As P303.
- **Test:** `test_a_day_of_stray_times_stays_and_so_refuses_no_later_file` in `tests/site/test_archive_home.py`.
