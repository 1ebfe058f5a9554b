# R191: Other spellings of a span of octets are passed over

- **Found by** an independent tester of the readers. It is a variant of [R176](R176.md).
- **How it showed:** Under `IP,Range`, the address `10.0.0.0` beside `"10-50,60-70"`, `10..50`, or `Oct-50`, which a spreadsheet makes of `10-50`, selects one address, with no note. Beside `10-50` it is refused.
- **Cause:** `analysis/lists/lengths.py` weighs only cells that are one span in a spelling that it knows, even under a heading such as `Range`.
- **Fix:** Under a heading that ends in `range` or `span`, any text beside a single address is refused, unless the heading names ports, dates or the like. Under other headings, more spellings of a span or an ending are weighed.
- **Cost:** A column `Range` that only names each host's range needs another heading.
- **Test:** `test_an_extent_that_is_not_understood_is_refused` in `tests/analysis/test_list_readings.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
