# R212: An array's size stops its list

- **Found by** a developer, from a lead.
- **How it showed:** `{"size": 29, "ips": [...]}` with 29 hosts was refused, since the size "may be prefix lengths".
- **Cause:** In `analysis/lists/documents.py`, an array's addresses inherit every plain value of the object around them.
- **Fix:** A `size` or `length` is not handed down to `ips`, `addresses` or `hosts` if it equals their number, and one of them is odd, so that it starts no network.
- **Cost:** Any other size is still weighed as an extent, even if it is that of a page.
- **Test:** `test_the_size_of_an_array_of_hosts_is_not_their_extent` and `test_a_size_that_may_be_an_extent_is_not_taken_for_the_array_s` in `tests/analysis/test_list_readings.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
