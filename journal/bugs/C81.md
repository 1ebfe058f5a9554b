# C81: while packets keep coming for a published day, room is never made for a file

- **Found by** an independent tester of the fixes to room.
- **How it showed:** A watcher followed an open file of a day that had been published. Another tap's file needed one old day's captures to go. `send` was told "room is being made for it" until its timeout, and `health` said by turns "a day is being added up" and "replaced snapshots and appends go first". With the watched day unpublished, the file was taken in 20 s.
- **Cause:** Captures go only after 10 s without a round or a replaced snapshot (`Janitor._why_captures_stay`). `Rounds._consider` rests only unpublished days for that. On full disks the uploads stop, and so the rounds do. For [one file](C54.md) they go on, and each append makes a version.
- **Fix:** While room is made for a file, published days' rounds rest too, unless somebody asks for one or the matrix is damaged.
- **Cost:** Late packets reach a version later, usually by 10 to 20 s.
- **Test:** `test_room_is_made_while_packets_keep_coming_for_a_published_day`, in `tests/placement/test_wants.py`. The tester's script passes.
