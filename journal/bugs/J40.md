# J40: nodes with a faked clock run with `time.sleep` replaced

- **Found by** a review of the project's own records.
- **How it showed:** A control node with a faked clock failed to start, and the fault checks were changed.
- **Cause:** Under libfaketime 0.9.10, every `time.sleep` of Python 3.11 fails with EINVAL. A clock that is really wrong doesn't do that.
- **Verdict:** The change was fair, and stays. `tests/faults/skewed/sitecustomize.py` sleeps as long by another call, and only in those nodes. Their clocks are as wrong as before, and no limit or demand changed.
- **Test:** The faults of the clock in `tests/faults`.
