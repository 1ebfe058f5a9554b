# R72: `port=np.array(53)` raised `TypeError`

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** A NumPy array of no dimensions failed as a port, a protocol or a window's size.
- **Cause:** It claims to be iterable, so `as_list` iterated over it.
- **Fix:** `as_list` turns an array into Python's values first.
- **Cost:** None.
- **Test:** `test_an_array_of_no_dimensions_is_one_port` in `tests/analysis/test_commands.py`.
