# O530: A run whose listing is slow gives a day a second life for good

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It is a variant of [O509](O509.md). Release 0.7.0 doesn't have it.
- **How it showed:** A bucket takes some seconds to answer a run's first listing. Meanwhile a late file makes version 2, and another run archives it. The first run then files version 1 as the life `LIFE.1`, and exits 0. From then on the archive's readers are told that the whole day "may be incomplete". Once it has expired, `archive all --from` fails for it until the address names a life. By the code, so does each run that must bring it back for a stray time.
- **Promise:** docs/archive.md says that a life begins with a deletion, a take-back, another cluster, or files that the cluster lacks. None of those happened.
- **Cause:** `copy_days` in `archive/copying.py` asks the cluster first and lists the archive afterwards. `_entry_for` takes an entry that is newer than the cluster's answer for a sign that the site has gone back.
- **Fix:** A run asks the cluster again after its listing, so no version that it copies is older than that.
- **Cost:** One more call in each run.
- **Test:** `test_a_run_that_another_overtakes_during_its_listing_begins_no_life` in `tests/site/test_expired_days.py`.
