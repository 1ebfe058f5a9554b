# R40: A remark in a spreadsheet's cell of several lines drops the cell's later addresses

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: A list selects every address that it names, or stops the command with the line and the cause. A cell may hold several addresses.
- How it shows: A quoted cell has `10.0.0.1 # old` on its first line and `10.0.0.2` on its second. The second isn't selected, and nothing is said. 0.5.0 did the same.
- Cause: `analysis/lists/grid.py`, `_split`, joins a cell's lines with a space, so `_cells` takes all that follows the `#` for the remark.
- Suggested fix: Keep the line breaks in a quoted cell, and end a remark at the end of its line.
- Script: `tests/finds/readers/r40_remark_swallows_a_cells_later_lines.py`.
