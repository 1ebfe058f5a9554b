# R198: Headings in a remark are lost if they have an example or unknown words

- **Found by** an independent tester of the readers. It is a variant of [R165](R165.md).
- **How it showed:** The row `office,24,10.0.0.0` selects one address for 256, with no note, under `# Name,Length,Network (e.g. 192.0.2.0)`. So it does with semicolons under `# Name;Laenge;Netz`. Without the example the first is read whole, and without its mark the second is refused.
- **Cause:** `Remark` in `analysis/lists/remarks.py` empties a line that mentions an address, and tries none whose words it doesn't know, even if it has no spaces and is as wide as the row. Without headings, a number before the address is not weighed.
- **Fix:** An example is cut out of a remark before it is judged. A remark of unknown words is tried as headings if it is as wide as the row and has no space after its separators. So is one with a single word between its separators, if a number stands before the address. Where no line looks like headings, that number is refused if it fits every row ([R131](R131.md)).
- **Cost:** Such a remark is refused wherever the same line without its mark would be.
- **Test:** `test_a_doubt_that_its_rows_bear_out_loses_nothing` in `tests/analysis/test_list_readings.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
