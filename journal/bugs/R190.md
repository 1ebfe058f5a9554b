# R190: JSON loses lengths that are in arrays or wrapped

- **Found by** an independent tester of the readers.
- **How it showed:** `{"network": ["10.0.0.0"], "prefix_length": [24]}`, a table by columns, selects one address for 256, with no note. So do values with their types, as DynamoDB and MongoDB export them, and `{"value": 24}` beside `{"value": "10.0.0.0"}`. So do rows as arrays with the length before the address, whether their headings are the first row, as from Google Sheets, or under `columns`, as from pandas.
- **Cause:** In `analysis/lists/documents.py`, `_records` hands down only plain values, and `_with_ends` lifts only objects of integers, into a row that a wrapped address may not be in. Headings of rows that are arrays are not read. Nothing refuses a key such as `prefix_length` whose values reached no row.
- **Fix:** What stands under the key of an extent is unwrapped into its row, where it is applied or refused as a cell is. A length that reaches no row stops any list that has a single address, and so does an array of headings that names an extent.
- **Cost:** A table by columns whose lengths differ is refused, and so are rows as arrays under such headings. Neither is read. In one run of 50,000 entries, JSON took up to a quarter longer.
- **Test:** `test_json_loses_no_extent_however_it_is_wrapped` and `test_an_extent_that_is_not_understood_is_refused` in `tests/analysis/test_list_readings.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
