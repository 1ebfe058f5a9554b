# V14: One pasted row of a table loses its mask or its range

- Found by: an independent tester of the readers' fixes.
- How it showed: `10.0.0.0,255.255.255.128` with its line break, pasted into Sources, selects 1 address and shows no mistake. In a file, or pasted with a second row, it selects 128. Typed after `--src`, it selects 1 too.
- Cause: `analysis/lists/reader.py`, `entries`, uses `Table` only if there is a line break inside the stripped text. Otherwise it cuts at commas first, and takes the mask for a host. `10.0.0.0,10.0.0.255` goes the same way.
- Fix: Text with any line break is read as a file is. In a typed set, a mask that follows an address and a comma is refused. Two addresses and a comma with no line break remain two addresses, since that is how a set is typed.
- Cost: None.
- Test: `test_one_pasted_row_is_read_as_a_file_is_and_a_typed_mask_is_no_host` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
