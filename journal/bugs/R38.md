# R38: A length, mask or range's end beside an address is passed over in several forms

- Found by: an independent tester of the readers' fixes.
- How it showed: Each of these selects one address or two, with no note: `10.0.0.0 (/24)`; `10.0.0.1 - .20`; `Start IP,End IP` over `10.0.0.1,20`; `network,netmask` over `10.0.0.0,ffffff00`; `start,count` over `10.0.0.0,256`; and in JSON `{"net": ["10.0.0.0", "255.255.255.0"]}`, `{"range": ["10.0.0.0", "10.0.0.255"]}` and `{"start": {"ip": ...}, "end": {"ip": ...}}`. 0.5.0 misread them too. A spreadsheet's error, such as `#N/A`, in a last column of lengths passes for a remark, and its prefix for one address.
- Cause: In `analysis/lists/`, a column counts as lengths only if its cells start as numbers do, even under the heading `netmask`. `_headed_ranges` looks only at columns of addresses, so a heading `End IP` or a lone `start` is ignored. `_Json._records` makes each string of an array a row of its own, and forgets the key around a nested object.
- Fix: A column that is headed as a length is applied or refused, whatever its cells hold, and a failed formula is no remark. A length in brackets, a hexadecimal mask, a shortened last address, and numbers beside a lone `start` are refused. A JSON array of two gets a line's checks, and nested ends come into one row.
- Cost: Some tables that meant single addresses need other headings.
- Test: `test_an_entry_keeps_its_whole_extent` and `test_an_entry_whose_extent_is_in_doubt_is_refused` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
