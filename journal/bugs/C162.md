# C162: a full cluster can't make room if one matrix's repair doesn't fit

Status: open.

- **Found by** a developer, as what [C161](C161.md) leaves.
- **How it showed:** In the simulation, a node of a full cluster was drained and switched off. The copies that the oldest published matrix lacked on one node were more than a quarter of its reserve, which is 3.75% of a disk and at most 1 GiB. Uploads were refused, and nothing was deleted.
- **Cause:** A day's captures may go only when its matrix has all its copies, and only their going would make room for those.
- **Fix:** None yet. A larger share of the reserve only moves the limit, and takes it from the rounds. To let the captures go first would leave a matrix that can't be made again with two copies. So the data is kept, and `health` names the day. More nodes end the wait, and so does `delete` of some whole day.
- **Test:** `test_room_is_made_though_the_only_published_matrix_has_no_room_for_its_copies`, in `tests/placement/test_room_for_repairs.py`, is expected to fail.
