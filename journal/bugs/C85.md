# C85: with `disk_bytes`, no room is ever made for a `PUT` that its node must hold

- **Found by** an independent tester of the fixes to room.
- **How it showed:** Three quotas of 100 MB held 72 MB of published captures each. Every `PUT` of 25 MB got 507, "it wouldn't fit even without the published captures". `send` got room for the same file, and so did such a `PUT` before the fix of [C61](C61.md). So [C36](C36.md) is back.
- **Cause:** `volumes.after` (`protocol/volumes.py`) leaves `quota_left_bytes` as it was. For a held file, `_fits` (`control/crowding.py`) applies it a second time, which takes back all that the first had freed. This also hides [C80](C80.md) from its script.
- **Fix:** It updates what is left of the quota too.
- **Test:** `test_room_is_made_under_a_quota_for_a_file_that_its_node_must_hold`, in `tests/placement/test_wants.py`. The tester's script passes, and so does that of C80.
