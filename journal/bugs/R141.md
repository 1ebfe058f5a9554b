# R141: A column of last octets is still passed over

- **Found by** an independent tester of the readers.
- **How it showed:** Under `Name,Address,End`, the row `pool,10.0.0.10,50` is refused. With the row `printer,10.0.0.5,5` beside it, a range of one, the list selects two addresses for 42, with no note. `Address,Name,End` loses its ranges though every row fits, and so does an end such as `1.20`. It is a variant of R121.
- **Cause:** In `analysis/lists/lengths.py`, `_Fit.add` counts an octet only if it is greater than the address's, and `_are_lengths` wants that of every row, in the column next to the address. `ranges.require_no_short_end` refuses a heading such as `End` or `Last octet` only beside one such as `Start`.
- **Fix:** A range of one address fits too, as long as another row rises. Under a heading that hints at an end, the column may stand anywhere, half of its numbers are enough, and endings such as `.50` or `1.20` count.
- **Cost:** A column such as `max` is refused if its numbers happen to fit. Under a heading with no such hint, a column that isn't next to the address still passes, as in [R131](R131.md).
- **Test:** `test_no_heading_or_choice_lets_an_entry_lose_its_extent` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
