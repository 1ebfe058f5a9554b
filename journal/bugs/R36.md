# R36: In a list, an address, a dash and the next column's number are read as a range

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: READ-5: a line that could mean two things stops the command.
- How it shows: `10.0.0.1 - 25 attempts` selects 25 addresses. So does an aligned table that writes an empty cell as a dash, as in `10.0.0.1   -     22`. Two lists of two addresses select 34 and 23 sources, with no note.
- Cause: `_words` in `analysis/lists.py` removes all the space around a dash, and `parse_range` then sees the short range `10.0.0.1-25`.
- Suggested fix: Join across spaces only if a whole address follows the dash. Refuse a spaced short range as ambiguous.
- Script: `tests/finds/readers/r36_list_joins_a_count_to_a_range.py`.
