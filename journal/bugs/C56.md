# C56: a stalled `PUT`, or a reader's scratch, had published captures deleted early

- **Found by** an independent tester of the fixes to storage, by reading. The test then showed it.
- **How it showed:** Disks were just short of full. A whole file that its node held, or the scratch that a reader had left, took them past the mark, and a day's captures went.
- **Cause:** Without a quota, files that were still being written counted as taken. Scratch is in no audit, so it never counted as garbage.
- **Fix:** A node's report leaves out all that is only claimed, and a full node deletes its scratch. Quarantined copies still count, since one may turn out to be sound and the last.
- **Cost:** A question about the captures fails if a node that has its scratch becomes full.
- **Test:** `test_a_whole_file_that_its_sender_has_stalled_makes_no_disk_full` and `test_the_scratch_of_a_reader_goes_before_any_capture`, in `tests/placement/test_room.py`.
