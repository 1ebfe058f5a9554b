# C160: one disk's damaged copies cost every day its captures

- **Found by** a developer who tried what [the rules for full disks](../lack-of-room.md) had left.
- **How it showed:** In the simulation, three disks were 70% full, and the captures on one were damaged. They were repaired, and all published captures then went early.
- **Cause:** A damaged copy stayed in the quarantine for a day, beside its new copy. Both counted as data that would last.
- **Fix:** A quarantined copy is deleted as soon as its disk has a new one (`Blobs.empty_quarantine`). Any other stays for a day, since it may be sound and the last, and takes only the room that it had before.
  To count the quarantine as garbage was weighed. One small file in it could then have stopped a full cluster's uploads for a day.
- **Cost:** An operator can no longer look at a damaged copy once it has been repaired.
- **Test:** `test_the_damaged_copies_of_one_disk_cost_no_capture`, in `tests/placement/test_room_for_repairs.py`.
