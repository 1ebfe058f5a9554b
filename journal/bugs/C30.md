# C30: a file of several pieces stopped a nearly full cluster for good

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** Three nodes took files of 20 MB until one was refused for good, though four published days could have gone. `health` said "garbage goes first".
- **Cause:** The file's first pieces filled the disks, and counted as garbage that would make room. They went when the sender gave up, and the next try went the same way.
- **Fix:** The sender gives its parts up, reads the file through, and asks for room: see [the rule for room](../lack-of-room.md). A first fix counted the parts as needed, which caused [C50](C50.md) and [C52](C52.md).
- **Cost:** A tap of an earlier release doesn't ask, so room is made for it only once acknowledged files have filled the disks.
- **Test:** `test_room_is_made_for_a_file_whose_first_pieces_fill_the_disks` and `test_a_file_that_could_never_fit_costs_no_capture`, in `tests/placement/test_room.py`.
