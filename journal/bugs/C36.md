# C36: whole-file uploads stopped before any disk was full, so no room was made

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** Three disks were 83% full of published captures. A `PUT` of 3 MB got 507 from every node, no capture went early, and `health` said ok.
- **Cause:** A node held a whole file only above its reserve, and that room then counted against the file's own shards. So whole files could never take a disk past the mark, and only that started an early expiry.
- **Fix:** A held file may use half of the reserve, and doesn't keep a shard from starting. The node reads a larger one through without keeping it, and [asks for room](../lack-of-room.md). So a mere `Content-Length` deletes nothing.
- **Cost:** Held files share their half of the reserve with repairs. The 507 comes only after the whole body, and up to 40 s later while room is being made. The file must then be sent again.
- **Test:** `test_room_is_made_for_whole_files_that_their_node_must_hold_on_its_disk`, in `tests/placement/test_room.py`.
