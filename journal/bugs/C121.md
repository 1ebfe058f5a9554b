# C121: when nodes with quotas share a disk, the workers' scratch has published captures deleted early

- **Found by** an independent tester of storage.
- **How it showed:** As [C98](C98.md), with `disk_bytes` at 300 MB on a disk of 1 GB. The control nodes were full by half of the workers' scratch. The oldest day lost its captures, and that scratch stayed.
- **Cause:** `Storage.scratch_room` (`node/storage.py`) takes the catalog's room to be a quarter of the worker's own reserve, which its quota makes smaller. `Storage.limits` takes it from the whole disk's. So the workers saw 25 MB more room than the control nodes did. It needs a quota below 28 GB, where the reserve stops growing.
- **Fix:** Scratch [counts as garbage](C120.md), wherever it lies. And a worker takes the catalog's room from the whole disk's reserve, so that its scratch doesn't keep the uploads stopped.
- **Cost:** None.
- **Test:** `test_a_worker_with_a_quota_gives_its_scratch_up_for_the_control_nodes_on_its_disk`, in `tests/placement/test_lasting_data.py`. The tester's script passes.
