# O301: Taking a day back undoes a withdrawal

- **Found by** an independent tester of the operator's tools, and as H301 by one of recorded histories.
- **How it showed:** `tap withdraw` of an expired day exited 0, and the day came back signed off.
- **Cause:** An expiry was a deletion, and a take-back overwrote the record with the entry.
- **Fix:** `Version.joined` joins the two. See [expired-days](../expired-days.md).
- **Cost:** Each run reads the entry of every expired day, which is under a kilobyte for a few taps.
- **Test:** `test_an_expired_day_takes_sign_offs_and_withdrawals_and_its_archive_gets_them` in `tests/site/test_expired_days.py`.
