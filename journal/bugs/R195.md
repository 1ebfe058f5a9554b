# R195: Wrapped JSON still loses ends and lengths

- **Found by** an independent tester of the readers. It is a variant of [R190](R190.md).
- **How it showed:** With no note, `ip_from` and `ip_to` select only the two ends if their values are wrapped as by DynamoDB, or are a row as from BigQuery. One address is selected for 256 by a wrapped `base` and `length`, by `network` and `prefix_length` in rows as from Athena, and by `{"networks": ["10.0.0.0"], "prefix_lengths": [24]}`. As plain objects, all are read whole.
- **Cause:** In `analysis/lists/documents.py`, `_with_extents` lifts ends only if `may_be_first`, which leaves out `from`. `_extents_in` hands `length` down only to a key of addresses, and only `is_length` keys count as loose. `_headings_of_extents` knows neither `ip_to` nor headings under a key such as `VarCharValue`. `is_length` takes no plural.
- **Fix:** Beside a wrapped extent, and under a `from` with its `to`, an address that has no name of its own is unwrapped into its row. Headings count under any lone key, and so do `length` and a `from` with its `to`. Keys of lengths and masks may be plural.
- **Cost:** Rows as arrays under such headings are refused, not read, even if `from` and `to` are a link's. A first try unwrapped addresses beside any key such as `cidrs`, which stopped ordinary documents.
- **Test:** `test_what_databases_export_loses_no_extent` and `test_two_machines_in_json_stay_two` in `tests/analysis/test_list_readings.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
