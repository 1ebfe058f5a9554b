# R191: Other spellings of a span of octets are passed over

- **Found by** an independent tester of the readers. It is a variant of [R176](R176.md).
- **How it showed:** Under `IP,Range`, the address `10.0.0.0` beside `"10-50,60-70"`, `10..50`, or `Oct-50`, which a spreadsheet makes of `10-50`, selects one address, with no note. Beside `10-50` it is refused.
- **Cause:** `analysis/lists/lengths.py` weighs only cells that are one span in a spelling that it knows, even under a heading such as `Range`.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r191_other_spans_are_passed_over.py`.
