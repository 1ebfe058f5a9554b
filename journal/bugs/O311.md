# O311: `archive --from` passes over a newer version that the archive has

- **Found by** an independent tester of the operator's tools.
- **How it showed:** After a roll-back, the day came back with 300 packets, while the archive's readers got 600.
- **Cause:** `_chosen` took the entry that the day's record named, and looked no further.
- **Fix:** If a life has gone on from that entry, the command names both, and takes either by its address. A newer matrix gets a new number. It doesn't choose by itself, since the newer life may be one that the operator deleted.
- **Cost:** One more command after such a roll-back.
- **Test:** `test_a_site_that_went_back_is_told_of_the_life_that_it_has_forgotten` in `tests/site/test_expired_days.py`.
