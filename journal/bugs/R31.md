# R31: The commands of Python's findings drop the `Day`'s address filter

Status: open. Rank 3, promise.

- Found by: an independent tester of the clients and connectors.
- Promise: PY-3 and READ-13.
- How it shows: `day.exclude("10.9.9.9").hunt()` finds a scan of 1,500 packets, and its `command` shows 6,500. That of `hunt --exclude` shows 1,500.
- Cause: `Day.hunt` in `analysis/algebra/day.py` passes only the taps as `narrowed`.
- Suggested fix: Write the view's filter as options too, when its sets are short enough to type.
- Script: `tests/finds/readers/r31_python_hunt_commands_drop_the_filter.py`.
