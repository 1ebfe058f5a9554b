# R51: A port, protocol or window size that came from NumPy or pandas raised a `TypeError`

- Found by: an independent tester of the clients and connectors.
- How it showed: `day.drill("src", port=np.int64(53))` raised "'numpy.int64' object is not iterable". So did `proto=` and `day.windows()`.
- Cause: All but `str` and `int` was taken for a list.
- Fix: Whatever can't be iterated is one value, and is read or refused by its text.
- Cost: None.
- Test: `test_numbers_may_come_from_numpy` in `tests/kept/test_refusals.py`.
