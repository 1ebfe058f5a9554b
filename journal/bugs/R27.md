# R27: Entries at the top of a list are passed over as titles

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: READ-5: a word that isn't an address stops the command.
- How it shows: Lines such as `10.*,all`, `10.0/16,all`, `http://10.0.0.2/x`, `db 10.0.0.2` above a line with a comma, or an address after a zero-width space are dropped with no note if they come first. Lower down, the same lines are read or refused.
- Cause: `_split_header` in `analysis/lists.py` skips every line before the first that has a cell for which `is_like_address` holds. That test is narrower than `parse_range`, and doesn't look inside a cell.
- Suggested fix: Let `is_like_address` accept all that `parse_range` does. Refuse a title that contains a dotted quad or begins with digits and a dot, and say on standard error which lines were taken for titles.
- Script: `tests/finds/readers/r27_list_passes_entries_over_as_titles.py`.
