# O1003: a day that an earlier release took back was not replaced by its correction

- **Found by:** a tester of 0.10.0.
- **Showed:** After the upgrade and a correction, the archive refused the day until `--choose`.
- **Cause:** Its entry names the origin's manifest, whose digest earlier releases didn't note.
- **Fix:** A deletion also names the entry that the day came from, and the run looks up that entry's manifest.
- **Test:** `test_a_day_that_an_earlier_release_took_back_gives_way_to_its_correction`, in `tests/site/test_deleting.py`. The copy of the find's script passes `--wrong`.
