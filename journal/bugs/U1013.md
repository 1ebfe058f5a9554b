# U1013: `hypersum.read` refused DuckDB's sums and Polars' categories

- **Found by** an independent tester, on release 0.10.0.
- **How it showed:** `sum(packets)` was refused with "its values must be numbers", and a column of categories with an error of Arrow's.
- **Cause:** SQL's sums are decimals, which NumPy holds as objects. Arrow can't cast a dictionary of string views in one step.
- **Fix:** Decimals without a fraction become integers, and others floats. A dictionary's words are cast before they are taken.
- **Test:** The last two of `tests/exports/test_foreign.py`.
