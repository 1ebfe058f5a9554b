# C304: Published captures are deleted to make room for a file that is then refused

- **Found by** an independent tester of the core.
- **How it showed:** A merge, a cut copy and a late file of an expired day each cost most days their captures, and were then refused. A sound file was refused because making room had deleted the capture that it had to be compared with.
- **Cause:** The request for room had no sample and no times, and only equal files and prefixes were foreseen.
- **Fix:** The request has the file's census, and `control/upkeep/foresight.py` puts it to the same `judge` as the upload. No room is made if that refuses, or wants a reading of a capture that is gone or has a mark in common. Days with captures to be read are spared. The sender is told the reason but not refused, since nothing has been read or committed. A file whose common packets only a reading can show still gets its room first.
- **Cost:** A sound file that overlaps another may wait until room is made for other files. The internal call `ask-for-room` has other fields.
- **Test:** `tests/placement/test_room_unused.py`.
- **Expected failure:** `test_a_merge_that_only_a_reading_shows_gets_none`, in the same file. A merge with four counted packets among 4,004 costs another day its captures, and is then refused.
