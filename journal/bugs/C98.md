# C98: when nodes share a disk, a reader's scratch on the workers has published captures deleted early

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Five nodes shared a file system, and `packets` waited on a pipe. The disk became short by half of the scratch that the two workers held. The oldest day lost its captures, and that scratch stayed. Once the reader had ended, the same filling cost nothing.
- **Cause:** A variant of [C56](C56.md). Only a node that is full itself deletes its scratch (`server/node.py`). Control nodes keep a further quarter of a reserve, so on a shared disk they are full first, and three of four or five are most. The workers' scratch, which may stay for an hour, is in no audit and so is no garbage.
- **Fix:** A worker gives its scratch up as soon as a control node on its disk would be full, and takes none of that room for it (`Storage.scratch_room`).
- **Cost:** A worker has a quarter of a reserve less for scratch.
- **Test:** `test_the_scratch_on_a_worker_goes_before_a_control_node_costs_a_capture`, in `tests/placement/test_shared_disks.py`. The tester's script passes.
