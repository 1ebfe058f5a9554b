# C404: A tap's request for room, with no file behind it, has published captures deleted

- **Found by** an independent tester of the core.
- **How it showed:** The disks are half full. A `tap` token that has never sent a byte repeats `ask-for-room` for a file that would just fit on empty disks. Within half a minute every published day has lost its captures, which were another tap's. The matrices stay. `hypersum send` makes no such request, so it takes another client.
- **Promise:** docs/taps.md says that a tap's token can only send and sign off. docs/placement.md says that room is made for a file that its sender has read to the end.
- **Cause:** `RoomRequests._judge` in `control/upkeep/room_requests.py` believes the request's `size` and `leaf_bytes`. Nothing ties it to an upload that was refused.
- **Fix:** The request is now only what a node has sealed after the file's [trial](../trials.md). A tap that streams a sound file and then never uploads it still has room made: until then it does all that an honest sender does. It could cause the same deletions by sending the file, and the manual now says so.
- **Cost:** As for [C304](C304.md).
- **Test:** `tests/cluster/test_trials.py`. It has the script's request, which now gets status 400.
