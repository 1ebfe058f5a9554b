# R28: A column that doesn't exist, and two shapes of JSON, lose a list's addresses without a word

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: READ-5.
- How it shows: `--exclude @FILE:3` on a table of two columns excludes nothing, and prints no note. `[["10.0.0.1", "10.0.0.2"]]` selects only the second address. An object whose keys are the addresses selects only those that are also among its values.
- Cause: In `analysis/lists.py`, `_named` takes any number. `_JSON` doesn't match `[[`, so such a document is read as a table, whose first cell is text. `_json_rows` never looks at keys. `Choice.selection` notes an empty set for the other three options only.
- Suggested fix: Refuse a column past the widest row. Take `[[` for JSON. Read keys that are addresses, or refuse them. Note an empty `--exclude` too.
- Script: `tests/finds/readers/r28_list_selects_nothing_without_a_word.py`.
