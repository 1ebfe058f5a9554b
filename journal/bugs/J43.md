# J43: two tests followed a change of design

- **Found by** a review of the project's own records.
- **A close's tasks** were bounded in number, and are now bounded in size, with the calls bounded in number. That was fair. A close that touches every tile of a larger day can't have both as few tasks and as small ones, and the new test is the stricter about what one task reads.
- **Evening the disks out** is tested with fuller disks. That was fair, since [the manual](../../docs/placement.md) says that disks with ample room are left alone. The same change added a test of both sides of that threshold.
- **Cost:** None.
- **Test:** `test_a_close_takes_as_many_calls_and_no_larger_tasks_however_large_the_day` in `tests/rounds/test_additions.py`, and the last two tests of `tests/placement/test_lasting.py`.
