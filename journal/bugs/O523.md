# O523: `delete --give-up` drops waiting strays, and says that it deletes no capture

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It came with the fix of [P303](P303.md). Release 0.7.0 refused the file.
- **How it showed:** An expired day acknowledges a file's five strays, and the tap removes the file. The home archive is lost. `archive DAY --from OLDER` advises `delete DAY --give-up`, which prints "deleted 0 captures", and its `--dry-run` says the same. The day comes back from the older copy without those packets, and has no caveat. Neither `status` nor `health` ever showed that they were waiting.
- **Promise:** An acknowledged capture is kept until its day is published, and `delete` says what it takes.
- **Cause:** `Losses.delete` in `control/calls/delete_and_salvage.py` returns an empty `Deletion` for a day that is off the site, while `DayIndex.give_up_archived` forgets its waiting receipts. They were never in the archive that is given up.
- **Fix:** That fix is [undone](../waiting-strays.md). Such a file is not acknowledged, and stays on its tap.
- **Cost:** That refusal.
- **Test:** `test_an_expired_day_keeps_only_its_strays_out_and_acknowledges_none_until_it_is_back` in `tests/site/test_archive_home.py`. The tester's script now stops at that refusal.
