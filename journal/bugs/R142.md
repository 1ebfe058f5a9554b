# R142: A table whose first heading is `#` loses its headings

- **Found by** an independent tester of the readers.
- **How it showed:** Spreadsheets often head the rows' numbers `#`. `#,Name,Size,Network` over `1,office,24,10.0.0.0` selects one address for 256, with no note. So do `#,Name,Network,Hosts` and `#,Name,Address,End`, and `#,Name,Mask,Network` before an empty line. With `No` for `#`, each is read whole or refused. `@FILE:IP` over `#,Name,IP` says that there is no such column.
- **Cause:** `_Text` in `analysis/lists/grid.py` takes the line for a remark. `_take_header` uses a remark only if it is just before the first row, and has a known heading of a length or a first address. Without headings, numbers before the address and last octets are not weighed.
- **Fix:** A line that starts with `#` gives the headings if it is as wide as the first row, and its first cell is `#` or `#fields`. In a table without other headings, so does a remark with a word such as `ip` or `network` over the addresses. A first column headed `#` holds the rows' numbers, and is not weighed.
- **Test:** `test_no_heading_or_choice_lets_an_entry_lose_its_extent` and `test_logs_and_inventories_are_read_as_they_are_written` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
