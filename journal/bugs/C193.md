# C193: on full disks, a sender's files held each other up for 30 s at a time

- **Found by** a developer, on the real programs, after a file was seen to wait for 50 s while `health` said "garbage goes first".
- **How it showed:** `send` was given three files at a time for a full cluster. Most such calls took about 30 s, but some took 100 to 134 s, in which no room was asked for.
- **Cause:** A sender's files took turns to ask for leases, and a new file kept its turn while the disks were full. They were full with the parts of a begun file, which needed a turn to learn that it should give them up. So those stayed until their lease ran out, and the next file then did the same.
- **Fix:** Begun files have a queue of their own (`Upload.lease`). In three runs like the first, "garbage goes first" lasted about 6 s in the two longest calls that were traced, and not 30 s at a time.
  The longest call took 89 s, since room is made for one file at a time, with [its waits](../../docs/placement.md#room-for-one-file). Parts whose sender was killed still stay until their lease ends.
- **Cost:** A sender may have two calls for leases under way, and not one.
- **Test:** `tests/upload/test_lease_turns.py`.
