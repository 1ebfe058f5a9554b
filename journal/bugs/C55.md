# C55: the parts of a refused file had replaced versions deleted early

- **Found by** a developer, who looked for the cause of [C52](C52.md) elsewhere.
- **How it showed:** A duplicate, or a file that was damaged near its end, filled the disks for some seconds. A version that had been replaced a minute before could no longer be read.
- **Cause:** Replaced versions went as soon as disks were full, whatever had filled them.
- **Fix:** They go only after three audits in a row have found room short even without the garbage.
- **Cost:** They go about 3 s later.
- **Test:** `test_a_file_that_would_add_nothing_costs_no_capture_and_no_version`, in `tests/placement/test_room.py`.
