# R141: A column of last octets is still passed over

- **Found by** an independent tester of the readers.
- **How it showed:** Under `Name,Address,End`, the row `pool,10.0.0.10,50` is refused. With the row `printer,10.0.0.5,5` beside it, a range of one, the list selects two addresses for 42, with no note. `Address,Name,End` loses its ranges though every row fits, and so does an end such as `1.20`. It is a variant of R121.
- **Cause:** In `analysis/lists/lengths.py`, `_Fit.add` counts an octet only if it is greater than the address's, and `_are_lengths` wants that of every row, in the column next to the address. `ranges.require_no_short_end` refuses a heading such as `End` or `Last octet` only beside one such as `Start`.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r141_last_octets_are_still_passed_over.py`.
