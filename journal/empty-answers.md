# An empty answer for a time that is missing

## The problem

With the file of 07:00 lost, `top --hour 7 --json` printed `[]` with status 0, as it does for a quiet hour. Caveats ride on a list's first object, and there was none.
CSV on standard output, `--tsv`, the tables and Python's lists had the same fault. A script that asks whether a listed address was seen then reports that all is well.

## Options

| Option | For a program that follows 0.9.0's manual | Verdict |
| --- | --- | --- |
| Always print `{"rows", "caveats"}` | Every reader of a list breaks, on whole days too | It does nothing for CSV |
| Print `[{"caveats": ...}]` with status 0 | `jq '.[].src'` gives a row of null, and a count gives 1, both silently | One wrong answer for another |
| Keep `[]`, and change only the status | A pipe into `jq` still sees a quiet hour | Half a fix |
| Fail only if every selected tap lacks all the selected time | Few break | A host behind one tap of 40 still passes for quiet |
| Fail whenever an answer is empty and has caveats | `stats --json` and exports to files break too, and gain nothing | Too wide |
| **Status 3 where the output has no place for caveats, and `{"caveats": [...]}` in place of `[]`** | Only those break that were about to take a gap for silence, and they break loudly | Chosen |

The caveats that count are those that Python warns of, so there is one list of them. The sign-offs that a filling day awaits are not among them, or every empty live query would fail.
A gap in the time before `--new-since` can only add links, so it doesn't count either.

The price is that a site whose days often have a gap will often see status 3. That is the truth about those answers.

Python already warned when a day was opened, but its lists and tables dropped the caveats. They now carry them. A bare number can't, and the manual says so.

## Changed tests

`tests/faults/wire.py` takes status 3 for the empty answer that it is, which the judge then compares with the truth as before. `tests/faults/analysts.py` reads a drill's hour from its [new form](counts-times-and-names.md).
The tests' `read` turns status 3 into `[]` in the same way. `tests/analysis/test_empty_answers.py` checks the statuses themselves.
