# C124: a `PUT` to a smaller node costs a day's captures, though on another node it costs none

- **Found by** an independent tester of storage.
- **How it showed:** Three nodes had quotas of 140, 140 and 120 MB, and each held 69 MB. A `PUT` of 25 MB to the smaller one cost the oldest day its captures. Another node took the same file at once. docs/placement.md says that such a `PUT` gets no room.
- **Cause:** A variant of [C111](C111.md). `small_holder` (`control/crowding.py`) compares two results of `days_to_go`, which is never 0 for a file that fits already. So one day against none counts as one against one. `odd_machine` doesn't object, since the disk is less than a fifth smaller.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c124_small_node_costs_one_day.py`.
