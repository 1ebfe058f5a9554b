# O525: Waiting strays keep full disks full

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It came with the fix of [P303](P303.md). Release 0.7.0 refused such files.
- **How it showed:** Each file of a tap has one wrong time in a day that has expired, and the disks fill before the next `archive` run. No published capture goes early, so uploads stop. `archive all --to` can't bring the day back for lack of room, and hadn't ended after two minutes. `delete DAY --captures` says that it has deleted 2 MB, but uploads are still refused. `health` names neither the strays nor their day. Without the wrong times, room is made and every file is taken.
- **Promise:** docs/placement.md says that published captures go when the cluster is out of room, and that `delete` makes room.
- **Cause:** `DayIndex.kept` holds the whole file of each waiting receipt. Only a take-back ends the wait, and that needs the room which those files take.
- **Suggested fix:** Store the strays as a small capture of their own, or keep room for the matrices of a day that has some waiting. Have `health` name such a day.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o525_waiting_strays_keep_full_disks_full.py`.
