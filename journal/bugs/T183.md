# T183: a sender is told that room is being made, for as long as something keeps that from happening

- **Found by** a review of the code. It is a variant of [C91](C91.md).
- **How it showed:** In the simulation, no capture could go, as when the nodes disagree on the time. A sender was still told "room is being made for it". A watcher waits while it hears that, and sends nothing else.
- **Cause:** The answer knew of one obstacle, a machine that is out of its place. `RoomMaker._obstacle` has others, such as a long move or rebuild, or receipts that can't be read.
- **Fix:** Once any obstacle has lasted 30 s, senders and `health` are told that no room is made, and why. The file stays wanted, since that hastens the audits which can end an obstacle.
- **Cost:** A watcher sends that file up to a minute after the obstacle has gone.
- **Test:** `test_a_sender_is_not_told_for_long_that_room_is_being_made_while_the_clocks_disagree`, in `tests/placement/test_wants.py`.
