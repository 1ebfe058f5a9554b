# O99: a restore goes back to appends that the old catalog has compacted, and deletes the compacted copy

- **Found by** an independent tester of the operator's tools. It is related to [O95](O95.md), but also shows if the snapshot that stands is whole.
- **Promise:** After a restore "every acknowledged capture" comes back (docs/operations.md), and compacting appends changes nothing.
- **How it showed:** A watcher's appends are acknowledged, and the histories part before they are compacted. The old catalog compacts them, and after `keep_snapshots_s` deletes their own bytes. `verify --deep` passes until the restore, which prints "Restored." with no doubt. The appends are then lost, the compacted copy is deleted as garbage within seconds, and the day can't be published. If the lost history has a snapshot with them, the day is published, but those captures are gone. Nobody has to use the old catalog for this.
- **Cause:** A compacted receipt keeps the epoch of its last append (`compaction` in `plan/compaction.py`). So `Orphans._segments_in` in `control/orphans.py` takes it for one from before the parting, which the first history has, and doesn't offer it. `_orphans` in `control/merging.py` allows for bytes that have moved since only under `RESENT` keys, and nothing spares them.
- **Fix:** The old catalog's day stands in most such cases, by the rules of [O95](O95.md). Otherwise a compacted receipt is offered again if the day has its appends, and one of them lacks a copy. It adds no packet, and stands in for them as a file that is sent again does.
- **Cost:** In that second case the day gets one more receipt, and `verify --deep` still names the appends whose own bytes are gone.
- **Test:** `test_appends_that_only_the_old_catalog_has_compacted_are_kept`, in `tests/simulation/test_restored_appends.py`. The tester's script passes in both forms. With `--live`, two other runs ended before the restore, since the script saw no compaction. Three more runs showed why: the control node that wasn't rolled back had receipts with no copy on any running node, so every round rightly waited, and only a round lists a compaction.
