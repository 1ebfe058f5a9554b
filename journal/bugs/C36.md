# C36: whole-file uploads stop before any disk is full, so no room is made

Status: open, for whole files of more than about half a reserve, which is 2 GiB on disks of 30 GB or more. Rank 2, hang.

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** Three disks were 83% full of published captures. A `PUT` of 3 MB got 507 from every node, no capture went early, and `health` said ok.
- **Cause:** A node held a whole file only above its reserve, and that room then counted against the file's own shards. So whole files could never take a disk past the mark, and only that starts an early expiry.
- **Fix:** A held file may use half of the reserve, and doesn't keep a shard from starting. So the disks fill, and [room is made](C30.md).
- **What is left:** A larger file is still refused before the disks are full. A site that sends only such files, and only with `PUT`, gets no room made, and `health` doesn't say so. `hypersum send` takes them. Counting a refusal as a full disk was weighed and not built: a mere `Content-Length` could then delete captures, and stop all other uploads.
- **Cost:** Held files share their half of the reserve with repairs.
- **Test:** `test_room_is_made_for_whole_files_that_their_node_must_hold_on_its_disk`, in `tests/placement/test_room.py`. Its larger case is an expected failure.
