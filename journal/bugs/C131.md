# C131: repairs filled the disks, so that no room could ever be made

- **Found by** the project's own test of a drained disk, once other changes had shifted its schedule.
- **How it showed:** A node of a full cluster was drained and switched off. Uploads were then refused for good, and no published capture went early.
- **Cause:** A day's captures may go only when its matrix has all its copies. The repairs of captures had taken all the room that any repair may use, so 11 copies were never made, among them one or more of each published matrix.
- **Fix:** The repair of a matrix may use a quarter of the reserve more than that of a capture.
- **Cost:** Rounds may be left with a quarter of the reserve, and not half. [C161](C161.md) keeps that quarter for the one matrix that needs it.
- **Test:** `test_a_disk_that_has_lost_its_room_costs_no_capture_until_it_is_drained[quota]` in `tests/placement/test_room.py`, unchanged.
