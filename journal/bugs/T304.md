# T304: A sign-off of an expired day is dropped when the day is taken back

- **Found by** an independent tester of taps.
- **How it showed:** `send --done` exited 0, and the day came back with no sign-off. Meanwhile `status` listed it with 0 packets.
- **Cause:** As [O301](O301.md).
- **Fix:** As O301. `status` leaves expired days out.
- **Cost:** As O301.
- **Test:** `test_an_expired_day_takes_sign_offs_and_withdrawals_and_its_archive_gets_them` in `tests/site/test_expired_days.py`.
