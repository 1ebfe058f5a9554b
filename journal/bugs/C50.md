# C50: a file that could never fit cost every published capture, if one disk was larger

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** Two disks took 400 MB and the third 4 GB. A file of 450 MB was refused, but four days' captures went first.
- **Cause:** Whether a file could ever fit was judged by the sum of all disks, though each copy needs a disk of its own.
- **Fix:** It is judged by disk and zone, with the file's leaves and its largest piece: see [the rule for room](../lack-of-room.md). A file that waits holds no room, and `health` names it.
- **Cost:** The estimate has a margin, so a file that would only just fit gets no room.
- **Test:** `test_a_file_that_could_never_fit_costs_no_capture`, in `tests/placement/test_room.py`.
