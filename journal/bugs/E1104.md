# E1104: a repeated `retract --file PATH` took the right file

Status: fixed.

- **Found by** a tester of the fixes to `retract`.
- **How it showed:** As [A1107](A1107.md), in a `build` folder, with the file named by its path.
- **Cause:** A file that had gone was known only as `TAP/NAME`.
- **Fix:** Its word keeps its paths.
- **Test:** `test_nor_one_that_has_come_at_the_same_path`, in `tests/build/test_retract.py`.
