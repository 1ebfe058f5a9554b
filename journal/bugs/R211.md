# R211: A fingerprint or a long MAC address is taken for IPv6

- **Found by** a developer, from a lead.
- **How it showed:** Under `ip,mac`, the EUI-64 `00:12:4b:00:1c:a1:b2:c3` was selected as an address. Under `ip,fingerprint`, 16 such bytes stopped the list. A MAC address of six bytes did neither.
- **Cause:** Any hex digits with six colons look like IPv6, whatever their heading.
- **Fix:** Under a heading such as `mac`, `fingerprint` or `sha1`, `analysis/lists/tally.py` takes pairs of hex digits for text.
- **Cost:** None. Elsewhere they are treated as before, since eight pairs are a valid address, and SNMP prints one as 16.
- **Test:** `test_bytes_under_the_heading_of_a_fingerprint_or_a_mac_are_no_address` and `test_such_a_heading_hides_no_address_and_such_bytes_stop_a_list_elsewhere` in `tests/analysis/test_list_readings.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
