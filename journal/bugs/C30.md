# C30: a file of several pieces stopped a nearly full cluster for good

Status: open in part. A file that is too large may still have captures deleted early, if its sender gives no size or only its leaves do not fit. That rests on reading, and has no test: in four simulated cases a file without a size cost no capture, and the case of the leaves was not tried.

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** Three nodes took files of 20 MB until one was refused for good, though four published days could have gone. `health` said "garbage goes first".
- **Cause:** The file's first pieces filled the disks, and counted as garbage that would make room. They went when the sender gave up, and the next try went the same way.
- **Fix:** The parts of an upload that is being refused for lack of room are no garbage, unless its file could never fit. See [lack of room](../lack-of-room.md).
- **Cost:** `open-upload` carries the file's size. A file that is too large can still cost captures if its sender gives no size, or if only its leaves don't fit.
- **Test:** `test_room_is_made_for_a_file_whose_first_pieces_fill_the_disks` and `test_a_file_that_could_never_fit_costs_no_capture`, in `tests/placement/test_room.py`.
