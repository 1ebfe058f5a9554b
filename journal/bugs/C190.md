# C190: damaged copies kept out their own repairs, and cost nearly every day its captures

- **Found by** a developer, on the real programs, from a suspicion about [C160](C160.md).
- **How it showed:** Three nearly full nodes had seven days, and the captures on one disk were damaged. None was repaired. When the disks filled, six days lost their captures, and uploads stopped all the same. Without the damage, one day lost them.
- **Cause:** A quarantined copy went only once a new one was there, and the disk had no room for both. So deleting a day's captures freed nothing on that disk, and the next day's went too.
- **Fix:** A repair that finds too little room first deletes the quarantined copy of its own blob (`Repairer._make_way`). It does so only if the audit found the blob readable without that copy, and a second read fails too.
  A second read that fails for lack of a descriptor or of memory no longer counts as failed.
- **Not kept:** Holding the whole quarantine to the disk's spare room was built, and passed the same test. But reads that go wrong for a few seconds on a full disk would then have deleted last copies.
- **What is left:** A copy for which its node gets no order stays for a day, and counts as lasting. That is one that is lost, or whose slot has moved or whose day has gone before the order. It takes only the room that it had.
  On seven nearly full nodes, one of twelve damaged shards stayed in one run of three, where all twelve had stayed before.
- **Cost:** On a nearly full disk, a damaged copy goes just before its repair and not just after.
- **Test:** `test_damaged_copies_that_leave_no_room_for_their_repair_cost_no_capture` and `test_full_disks_that_all_misread_a_capture_for_a_while_keep_it`, in `tests/placement/test_room_for_repairs.py`.
  `test_a_quarantined_blob_is_not_deleted_for_lack_of_a_descriptor_to_read_it`, in `tests/store/test_bad_disks.py`.
