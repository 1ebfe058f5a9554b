# R45: A column of networks' sizes is taken for prefix lengths

- Found by: an independent tester of the readers' fixes.
- How it showed: `network,size` over `10.0.0.0,16` and `10.0.0.64,32` names 48 addresses. It selects all of 10.0.0.0/16, with no note, so as `--exclude` it hides 65,536. 0.5.0 selected the two first addresses. Sizes such as 256 and 1024 are passed over, and select only the first addresses.
- Cause: `analysis/lists/columns.py`, `_of_lengths`, accepts a doubtful heading whenever every address starts a prefix of that length. 8, 16 and 32 are sizes too.
- Fix: Under a heading such as `size` or `hosts`, numbers that fit as their networks' sizes are refused, unless another row shows that they are lengths.
- Cost: A `size` column that has only lengths of 8 or 16 needs the heading `prefix_length`.
- Test: `test_an_entry_whose_extent_is_in_doubt_is_refused` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
