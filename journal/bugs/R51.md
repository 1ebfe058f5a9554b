# R51: A port, protocol or window size that comes from NumPy or pandas raises a `TypeError`

Status: open. Rank 4.

- Found by: an independent tester of the clients and connectors.
- Promise: docs/python.md says that failures raise `HypersumError`. `n=`, `version=` and `hour()` take such numbers.
- How it showed: `day.drill("src", port=np.int64(53))`, as with a value from a table, raises "'numpy.int64' object is not iterable". So do `proto=` and `day.windows()`.
- Cause: `_words` in `analysis/kept/conditions.py` and `parse_sizes` in `analysis/kept/windows.py` take all but `str` and `int` for a list.
- **Fix:** None yet.
- Test: `tests/finds/readers/r51_numpy_port_raises_a_type_error.py`.
