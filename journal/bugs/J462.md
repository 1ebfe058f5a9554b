# J462: An archive lacks acknowledged strays even after a run

- **Found by** a developer, as a fault of the fix of [P303](P303.md). No release has it.
- **How it showed:** A run brought a day back for its strays and exited 0. The archive's readers lacked them, with no caveat, until a second run. By the code, a `publish` just after the first could miss them too.
- **Cause:** The run ended with the take-back, and the cluster takes the strays in afterwards.
- **Fix:** Strays [no longer wait](../waiting-strays.md). An expired day refuses their file, which stays on its tap.
- **Cost:** That refusal.
- **Test:** `test_an_expired_day_keeps_only_its_strays_out_and_acknowledges_none_until_it_is_back` in `tests/site/test_archive_home.py`.
