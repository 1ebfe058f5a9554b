# M1301: `delete --wrong` said nothing of the archive that a day had come from

Status: fixed in part.

- **Found by** an independent tester of the fix to [L1302](L1302.md), before its release.
- **How it showed:** A new cluster took a day back, and deleted it as wrong. The command exited 0 without a word, and the archive went on serving the day.
- **Cause:** The cluster knows only the places to which it has copied.
- **Fix:** The command says so if a day had been taken back, and no archive that it told has the day.
- **Not chosen:** To write to that archive too. It may be another site's, whose day a trial cluster would then withdraw, since the manual's way to take a day back again begins with `delete --wrong`.
- **What is left:** Earlier releases kept no record of a place whose runs succeeded, so one run to each must follow the upgrade. The command is also silent about the archive that a day came from, if another that it has told has the day too. No test shows either.
- **Beside it:** `--expire-here` now works on a cluster without days, and a range's `--from` leaves withdrawn days out instead of failing for good.
- **Test:** `test_a_new_site_gets_a_home_and_the_right_days_and_is_told_what_its_deletion_leaves` in `tests/site/test_deleting.py`.
