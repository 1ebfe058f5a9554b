# R111: A column of last octets or of lengths was passed over

- **Found by** a developer who reproduced R110.
- **How it showed:** `ip_from,ip_to` or `guest_start,guest_end` over `10.0.0.5,9` selected one address for five, with no note. So did `network,vlan_prefix` over `10.0.0.0,24`, for 256.
- **Cause:** Only headings such as `start` were checked for a short end. Any heading with `vlan` in it was taken for a count.
- **Fix:** Numbers under the second of any two headings that can make a range are refused. A heading that mentions a mask or a prefix is no count.
- **Cost:** None.
- **Test:** `test_what_has_two_readings_is_refused` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
