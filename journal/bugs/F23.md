# F23: a test read an hour's fields by their position

Status: fixed, in the test.

- **Found by** a full run of CI. `test_the_prints_are_as_the_format_defines_them` in `tests/capture/test_table.py` failed every time.
- **Cause:** It took an hour's last five fields, and the fix of [R1007](R1007.md) had added one after them. The values were right.
- **Fix:** It names the same five fields.

Somebody who didn't write the change has read it, and found the test as strict. It compares the same five fields.
