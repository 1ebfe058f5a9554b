# J310: Unlisted live taps stall uploads

- **Found by** the project's own records, and shown by an independent tester of overload.
- **How it showed:** Twenty followed taps beside 150 hour-long files fell 46 s behind in a minute.
- **Cause:** Each append was read against nearly every long file of another unlisted tap.
- **Fix:** Across taps, samples alone judge an append. A file's first upload is still read. `bench/crowd.py` no longer lists its taps.
- **Cost:** A followed file that turns into a copy of another tap's counts those packets until the samples show it.
- **Test:** `test_appends_cost_no_reading_of_other_taps_files` in `tests/client/test_uncompared.py`.
