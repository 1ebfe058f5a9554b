# R37: A range under headings such as `dhcp_start,dhcp_end` selects only its two ends

Status: open. Rank 1, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: A list selects every address that it names, or stops the command with the line and the cause.
- How it shows: `dhcp_start,dhcp_end` over `10.0.0.50,10.0.0.99` selects 2 addresses for 50, with no note. So do `Scope Start,Scope End`, `First usable,Last usable`, the JSON keys `lease_start` and `lease_end`, and longer tables in which two ranges overlap or a row has no end. 0.5.0 read the first three rightly. Longer tables of ranges that lie apart, which 0.5.0 read too, are now refused. With a column of names, the refusal advises `@FILE:COLUMN`, which then selects only the first addresses.
- Cause: `analysis/lists/headings.py`, `_says`, takes a heading only if all its other words are known fillers. `Columns._are_ranges` then lets a single row, or rows that aren't all apart, pass as separate addresses, though the headings say start and end.
- Suggested fix: If two headings differ only in a word for first and a word for last, read a range when every row rises, and refuse otherwise. Never read such columns as separate addresses.
- Script: `tests/finds/readers/r37_range_under_longer_headings.py`.
