# C52: sending a file again had published captures deleted early

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** Three disks were 60% full, and a tap repeated an acknowledged file of 30 MB. Other days' captures went, to make room for a file that added nothing.
- **Cause:** The parts of an upload that waited for room counted as needed, and a duplicate is known only at its end.
- **Fix:** Parts are always garbage. Room is made only for a file that has been read through, and has packets that the cluster lacks: see [the rule for room](../lack-of-room.md).
- **Cost:** A duplicate that doesn't fit isn't acknowledged until there is room for other reasons. `send` and `health` say so.
- **Test:** `test_a_file_that_would_add_nothing_costs_no_capture_and_no_version`, in `tests/placement/test_room.py`, and `test_a_tap_gets_room_for_a_new_file_with_large_pieces_and_none_for_a_duplicate`, in `tests/cluster/test_quotas.py`.
