# M1303: a restore preferred an expiry to the other history's `delete --wrong`

Status: fixed.

- **Found by** an independent tester of the fixes to [G1302](G1302.md) and [G1306](G1306.md), before their release.
- **How it showed:** One history let a day expire, and the other deleted it as wrong. The day stayed expired as a version that archives then set aside, so it refused its correction. One that was already published needed `--without`, and was left uncounted.
- **Cause:** The restore's choice of a history didn't know why a day had been deleted.
- **Fix:** A deletion that calls the expired life wrong stands. If that life had gained a late file, the day is marked as possibly incomplete, since only the withdrawn version has it.
- **Test:** `test_a_wrong_day_does_not_stay_expired_so_its_correction_counts` in `tests/simulation/test_archive_words.py`.
