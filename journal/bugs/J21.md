# J21: a node with one stalled process was never reported

- **Found by** a review of the project's own records.
- **How it showed:** The scans that fell to that process waited for their callers' time limits, and `health` said nothing.
- **Cause:** Only the front knew which child was stalled, and it told nobody.
- **Fix:** The node reports it, and `health` warns of a `stalled-process`. The other children see it too, and pass it no scan.
- **Cost:** None. Connections that the process already has still wait for their callers' limits.
- **Test:** `test_a_stalled_child_is_reported_and_gets_no_scan`, in `tests/cluster/test_children.py`.

The wait of those connections is only a cost. It ends at their limits, so it has no expected failure.
