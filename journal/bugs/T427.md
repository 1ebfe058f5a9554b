# T427: An acknowledgement pays for reserved room that was filled during the upload

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** A closed file's reserved room was filled while its upload waited for paused nodes, and the watcher saw that. The first 3,000 packets were acknowledged, the watcher was stopped, and a ring dropped the file. The day was signed off with 89,370 of 289,370 packets and no caveat. A file that grows instead holds its day. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that a seen file which goes unsent holds its day until as much content is acknowledged ([T311](T311.md)).
- **Cause:** `Owed._pay` in `client/spool/unsent_files.py` dropped the file's own debt if the sizes are equal, though `covers` has just said that the sent copy had room and is older. A closed file that doesn't change is not noted again.
- **Fix:** A copy settles its own file's debt only if it is not the older of the two. The list of files that `send --remove-sent` removed had left the room out too, and now has it.
- **Cost:** None.
- **Test:** `test_reserved_room_that_is_filled_during_its_upload_stays_owed` in `tests/client/test_changing_files.py`.
