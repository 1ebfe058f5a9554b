# R33: `taps --hour` gives the whole day's packets

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: READ-15 and READ-4.
- How it shows: A tap has 10 packets in hour 9 and 30 in hour 10. `taps DAY --hour 9` gives 40, in JSON and in the first table. Only the second table's columns follow the option.
- Cause: `_reports` in `analysis/query/taps.py` never reads `view.selection.hours`.
- Suggested fix: Limit `packets` and `gaps` to the selected hours, or take the option away.
- Script: `tests/finds/readers/r33_taps_ignores_hour.py`.
