# O525: Waiting strays keep full disks full

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It came with the fix of [P303](P303.md). Release 0.7.0 refused such files.
- **How it showed:** Each file of a tap has one wrong time in a day that has expired, and the disks fill before the next `archive` run. No published capture goes early, so uploads stop. `archive all --to` can't bring the day back for lack of room, and hadn't ended after two minutes. `delete DAY --captures` says that it has deleted 2 MB, but uploads are still refused. `health` names neither the strays nor their day. Without the wrong times, room is made and every file is taken.
- **Promise:** docs/placement.md says that published captures go when the cluster is out of room, and that `delete` makes room.
- **Cause:** `DayIndex.kept` holds the whole file of each waiting receipt. Only a take-back ends the wait, and that needs the room which those files take.
- **Fix:** That fix is [undone](../waiting-strays.md). Such a file is not acknowledged, and stays on its tap.
- **Cost:** That refusal.
- **Test:** `test_an_expired_day_keeps_only_its_strays_out_and_acknowledges_none_until_it_is_back` in `tests/site/test_archive_home.py`. The tester's script now stops at that refusal.
