# C404: A tap's request for room, with no file behind it, has published captures deleted

- **Found by** an independent tester of the core.
- **How it showed:** The disks are half full. A `tap` token that has never sent a byte repeats `ask-for-room` for a file that would just fit on empty disks. Within half a minute every published day has lost its captures, which were another tap's. The matrices stay. `hypersum send` makes no such request, so it takes another client.
- **Promise:** docs/taps.md says that a tap's token can only send and sign off. docs/placement.md says that room is made for a file that its sender has read to the end.
- **Cause:** `RoomRequests._judge` in `control/upkeep/room_requests.py` believes the request's `size` and `leaf_bytes`. Nothing ties it to an upload that was refused.
- **Suggested fix:** Take a request only with a node's sealed word that it refused that tap's upload, and how much had been stored. Make room in steps that follow what has really been sent. A tap that does send so much can cause the same deletions, so the manual should also say that a tap's token has that power.
- **Fix:** None yet. Two were weighed and not built. A node could read the whole file and seal its description, as it does for a `PUT`, but the token's holder could stream a file and then never upload it. Room in steps would delete captures for a file that may never fit, which [C304](C304.md) forbids. What would bound a tap's power is a quota for each tap. The script now sends a small file's census, since the request has one.
- **Test:** `tests/finds/core/c404_room_is_made_for_a_file_that_does_not_exist.py`.
