# R197: A sentence, or a key beside the entries, stops an ordinary list

- **Found by** an independent tester of the readers. It came with the fixes of [R164](R164.md), [R190](R190.md) and [R191](R191.md).
- **How it showed:** `# One IP, CIDR, or range per line` stops rows such as `10.0.0.1,ssh`, and `# Compiled from several sources, free to use` stops addresses with counts. So do `"range": "24h"` and `"types": ["ip", "cidr"]` beside an array of addresses in JSON. Each was read rightly before those fixes. Editing the file helps.
- **Cause:** `Remark.may_be_headings` in `analysis/lists/remarks.py` is met by one word such as `CIDR`, or by `from` and `to`. `_require_one_reading` takes a refusal under those headings for another selection, though no cell could give an extent. In `documents.py`, an array's addresses inherit the `range` of the object around them, and `_headings_of_extents` takes any array with the word `cidr` for headings, though no row is an array.
- **Fix:** A refusal under a remark counts only if its rows have a number or an address that ends in .0. A remark that ends in a choice, as in `IP, CIDR, or range`, is a sentence, and `from` and `to` amid a phrase count only as a pair. In JSON, a `range` of time is not handed down, and an array of words gives headings only if some array looks like a row.
- **Cost:** `# IP, CIDR, and ranges` above addresses with numbers is still refused, since it may name their columns.
- **Test:** `test_a_sentence_stops_no_ordinary_list`, `test_a_key_beside_the_entries_stops_no_ordinary_list` and `test_a_doubt_that_its_rows_bear_out_loses_nothing` in `tests/analysis/test_list_readings.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
