# R30: A rolled-up CSV export with no IPv6 cell reads back as unequal to its own cells

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: PY-7 and PY-4.
- How it shows: After `export --rollup 24,48` of a day without IPv6, as `csv` or `d4m`, `read(FILE).to_dict()` equals that of `day.rollup(24, 48)`. Yet `equals` is False, and `-` raises.
- Cause: `_Reader.held` in `analysis/algebra/foreign.py` takes the whole length for a family that has no cell, and `Array.equals` and `Array._operand` compare the lengths of both families.
- Suggested fix: Leave the length of an absent family open, and let it match any.
- Script: `tests/finds/readers/r30_read_guesses_an_absent_rollup.py`.
