# J450: A `PUT` that must be compared gets no room if its node can't hold it

- **Found by** a developer, as the cost of [trials](../trials.md).
- **How it shows:** A sound file overlaps a counted one in time, and their samples don't decide. It comes by `PUT`, and is larger than its node's spare room and half its reserve, which is at least 2 GiB on a disk of over 29 GB. It gets status 507 until other files have had room made. The reply and `health` name `hypersum send`, which gets it room.
- **Cause:** The body comes once, and counting it uses that reading up.
- **Fix:** None. Room used to be made unseen, which lost captures for nothing ([C304](C304.md)).
- **Left to try:** The coordinator could keep what one `PUT` has found, so that the next gives a further reading. A node learns which file it has only at the body's end, so it would have to guess by the name. That is a new protocol for a wait that `send` avoids, and was not built.
- **Expected failure:** `test_room_is_made_for_a_put_that_must_be_compared_though_its_node_cannot_hold_it_yet` in `tests/placement/test_room_unused.py`.
