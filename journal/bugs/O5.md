# O5: 8 s of silence from some nodes during the migration destroyed captures

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Each pause of six workers lost about four captures.
- **Cause:** Who was absent was decided before a day's listing, which then excused every node that had since gone down.
- **Fix:** Each listing says who answered it. A blob is taken for lost only if every member that isn't drained has answered without it. Otherwise the migration waits, and `health` names the nodes. `cluster drain` gives one up, and the old format's files are then kept until `discard`.
- **Cost:** None.
- **Test:** `test_nodes_that_fall_silent_as_a_day_begins_lose_it_nothing`, in `tests/releases/test_absent_nodes.py`.
