# O423: The sign-off of an expired day never reaches the archive's readers

- **Found by** an independent tester of the fixes to the archive and a day's life.
- **How it showed:** A day expired without west's sign-off. West signed off, and the next run wrote a new entry. The archive's readers were still told "no sign-off from west", as were the cluster's once the day was taken back. See [T304](T304.md).
- **Cause:** Readers applied an entry's withdrawals and silences, but not its sign-offs.
- **Fix:** They apply those too. A take-back writes the entry's and the cluster's sign-offs into the new manifest, unless either has a withdrawal that stands.
- **Cost:** None.
- **Test:** `test_a_sign_off_of_an_expired_day_lifts_the_caveat_for_every_reader`, in `tests/site/test_expired_days.py`.
