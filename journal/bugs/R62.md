# R62: More networks and ranges were read as single addresses

- Found by: an independent tester of the readers, and variants of the sample lists.
- How it showed: Each of these selected one address or two, with no note: `10.0.0.0 [24]`; `10.0.0.0 24` among lines that have names; `{"10.0.0.0": 24}`; `[["10.0.0.5", "10.0.0.9"]]`; rows of ranges that overlap; the last address before the first; a network whose cell of the length is empty; JSON below a remark; and `10.0.0.0,10.0.0.255` pasted without a line break.
- Cause: A number counted as a possible length only in a few spellings, and only if most rows had one. Pairs were doubted only in a file, and only if several of them lay apart.
- Fix: A number in any dress is doubted if its address starts such a network, and rows with words in that column have no say. Rising pairs within one /16 or /64 are refused, and so are the two ends of a block, typed or in either order. So is a network that ends in zero and has no length. Remarks may precede JSON, and text with a tab is read as a file is.
- Cost: A single line such as `10.0.0.5, 10.0.0.9` is still two addresses, as the manual promises. Two typed hosts that are the ends of a block need a `/32`.
- Test: `test_what_may_reach_further_than_one_address_is_refused` and `test_a_row_that_is_pasted_without_its_line_break_is_not_taken_for_two_hosts` in `tests/analysis/test_list_extents.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
