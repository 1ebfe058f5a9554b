# C84: a file that was refused twice while a node was paused costs captures, though it fits

- **Found by** an independent tester of the fixes to room.
- **How it showed:** One of six nodes was paused for about 20 s. A file of 100 MB, which fits as stripes but not as copies, was refused twice meanwhile. Once the node was back, two of five days lost their captures. If it came back after the first refusal, the file was taken and none went.
- **Cause:** `_fits` (`control/crowding.py`) counts a silent node's room, so the sender is told that the file fits. `Wants.ask` takes the next refusal for an error of the estimate, whatever its cause, and doubles the size. That outlasts the fault. For as long as the node is away, the sender also fills the other disks again every 12 s, which stops all uploads for most of that time.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c84_outage_doubles_a_file.py`.
