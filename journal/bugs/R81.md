# R81: An address after a name is dropped if a comma and another address follow

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** `Scanners: 10.0.0.1, 10.1.0.7` selects only the second, with no note. So do WireGuard's `AllowedIPs = A, B`, Snort's `ipvar HOME_NET [A,B]`, `SCANNERS=A,B`, `nets = ["A", "B"]`, `- A, B`, and dnsmasq's `dhcp-range=A,B,12h`. A line with three addresses is refused. 0.5.0 read these the same way.
- **Cause:** The comma makes it a table. Its first column doesn't start with an address, so it is passed over as text, though it has no heading and every cell ends in one (`Columns._holds_addresses`). `Table._entries` looks for such a stray only in a row with no other address.
- **Fix:** An address amid text is refused in any column that isn't read, unless the user chose a column or a heading shows that it is a note or a label.
- **Cost:** A list without headings whose notes name addresses needs `@FILE:COLUMN`.
- **Test:** `test_every_address_in_lines_without_headings_is_selected_or_the_list_is_refused` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
