# R4: A list of links was read as a list of ranges

- Found by: an independent tester of the readers and exports.
- How it showed: A two-row export selected 42 sources for 4.
- Cause: Ranges were guessed from the values against the headings, and headings matched by parts of words.
- Fix: Only whole headings such as `first` and `last` make a range. Without headings, the rows must all rise and one must run from a .0 to a .255. Other likely ranges are refused.
- Cost: Tables headed `from,to`, and unheaded ones with only small blocks, need other headings.
- Test: `test_a_list_that_could_lose_or_gain_addresses_is_refused` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
