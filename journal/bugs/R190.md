# R190: JSON loses lengths that are in arrays or wrapped

- **Found by** an independent tester of the readers.
- **How it showed:** `{"network": ["10.0.0.0"], "prefix_length": [24]}`, a table by columns, selects one address for 256, with no note. So do values with their types, as DynamoDB and MongoDB export them, and `{"value": 24}` beside `{"value": "10.0.0.0"}`. So do rows as arrays with the length before the address, whether their headings are the first row, as from Google Sheets, or under `columns`, as from pandas.
- **Cause:** In `analysis/lists/documents.py`, `_records` hands down only plain values, and `_with_ends` lifts only objects of integers, into a row that a wrapped address may not be in. Headings of rows that are arrays are not read. Nothing refuses a key such as `prefix_length` whose values reached no row.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r190_json_loses_wrapped_lengths.py`.
