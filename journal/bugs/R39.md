# R39: A table's first row is dropped if its address is mistyped and isn't its first cell

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: A list selects every address that it names, or stops the command with the line and the cause. This is what is left of R27.
- How it shows: Under `name,ip`, a first row `web,10.0.O.1` or `lab,10.0/24` is passed over without a word. The same row lower down stops the command with its line.
- Cause: `analysis/lists/grid.py`, `_is_mistyped`, looks only at `cells[0]`. `_take_header` checks the column of addresses only for host names, and lets any other row stand between the headings and the first address.
- Suggested fix: Once the column of addresses is known, judge each passed-over row below the headings by its cell in that column, as later rows are judged.
- Script: `tests/finds/readers/r39_first_row_passes_for_a_title.py`.
