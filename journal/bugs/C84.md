# C84: a file that was refused twice while a node was paused costs captures, though it fits

- **Found by** an independent tester of the fixes to room.
- **How it showed:** One of six nodes was paused for about 20 s. A file of 100 MB, which fits as stripes but not as copies, was refused twice meanwhile. Once the node was back, two of five days lost their captures. If it came back after the first refusal, the file was taken and none went.
- **Cause:** `_fits` (`control/crowding.py`) counts a silent node's room, so the sender is told that the file fits. `Wants.ask` takes the next refusal for an error of the estimate, whatever its cause, and doubles the size. That outlasts the fault. For as long as the node is away, the sender also fills the other disks again every 12 s, which stops all uploads for most of that time.
- **Fix:** A sender is told that its file fits only if it does so without the nodes that are down or failing. Otherwise it waits, and fills no disks. A file's size is [never doubled](C90.md).
- **Cost:** None.
- **Test:** `test_a_file_that_is_refused_while_a_node_is_away_waits_for_it_and_costs_no_capture`, in `tests/placement/test_wants.py`. The tester's script passes.
