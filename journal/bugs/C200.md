# C200: copies that can't be read are never deleted, so a full cluster gives up nearly every day's captures in vain

- **Found by** an independent tester of the cluster's core.
- **Promise:** No one machine's disk causes a deletion, and "no more days than it takes to make room" lose their captures (docs/placement.md, OPS-6, OPS-8).
- **How it showed:** Three nodes were 83% full with seven published days. The captures on one disk could not be opened, and none was repaired. When the disks filled, six days lost their captures, ten seconds apart. The disks were then 15, 15 and 86% full, and uploads stayed refused for the 120 s that the test went on. With a flipped bit in the same copies, all were repaired, one day lost its captures, and uploads went on.
  It needs a repair that doesn't fit in half of the reserve, as [C190](C190.md) did. With smaller pieces the copies were replaced, and one day lost its captures. The test takes the files' permissions away. By the code, a read that gives `EIO` goes the same way.
- **Cause:** It is C190 for the other kind of damage, and no side effect of that fix. `Blobs.verify` leaves a copy that can't be read in its place, and only adds it to `condemned`.
  1. `Repairer._make_way` releases only what is in the quarantine, so the copy keeps out its own repair.
  2. `Blobs.inventory` leaves it out, so no audit ever takes it for garbage or surplus. It outlasts its day, and stays in `used_bytes` until the node restarts. Unlike the quarantine, it has no limit of a day.
  3. `crowding.freed` takes it that each node gains its share of a day. The full one gains nothing, so the next day goes too.
- **Fix:** A survey lists such a copy with size 0 (`Blobs.survey`). An audit takes it for no copy, like one that has been cut short. But it counts the copy's room in what its day would free, and deletes it like any other garbage. The tester's script then lost one day's captures, and the file was taken.
- **Not done:** Deleting it to make way for its repair. The audit knows the other copies only by name and size, so they may have rotted, and this one may be sound.
- **What is left:** On a disk that has no room for both, its repair waits until room is made, and `health` names the missing copy. One whose slot has moved stays until its blob goes.
- **Cost:** None. No message has a new field.
- **Test:** `test_unreadable_copies_go_with_their_day_and_cost_no_other_its_captures` and `test_unreadable_copies_count_in_what_their_day_would_free`, in `tests/placement/test_room_for_repairs.py`.
  `test_full_disks_keep_unreadable_copies_since_the_others_may_have_rotted` there guards what must not be done.
