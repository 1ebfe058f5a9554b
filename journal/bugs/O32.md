# O32: `health` only warned when full disks had stopped every upload

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A full cluster of 32 nodes took no file, and `health` exited 1. So did nine nodes with two zones full.
- **Cause:** It counted control nodes that hold no data, and ignored zones.
- **Fix:** It asks the placement rule whether the nodes with room can hold an upload.
- **Cost:** None.
- **Test:** `test_full_disks_are_critical_when_the_rest_are_in_one_zone`, in `tests/placement/test_reports.py`.
