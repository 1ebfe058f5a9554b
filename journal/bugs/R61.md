# R61: Ranges under `ip_from,ip_to` or `guest_start,guest_end` were refused

- Found by: an independent tester of the readers.
- How it showed: Tables that 0.5.0 read rightly stopped the command.
- Cause: The fixes of R4 and R37 took a pair of headings for a range only if they knew every word of both.
- Fix: Two headings that differ only in such an ending make a range. Names of paths, such as `tunnel`, are still refused, and so is `ip_from,ip_to` beside a column of packets or ports. `from,to` is judged as two columns without headings are.
- Cost: None. `from,to` with only small ranges still needs other headings, since links look the same.
- Test: `test_headings_that_differ_only_in_start_and_end_make_a_range` and `test_what_is_in_no_doubt_is_read` in `tests/analysis/test_list_extents.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
