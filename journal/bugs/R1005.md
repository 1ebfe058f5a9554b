# R1005: in Python, `+` dropped the caveats that a selection had from a vector

- **Found by:** a tester, on release 0.10.0.
- **How it showed:** `one[v, :]` and `two[v, :]` had the caveat of `v`, and their sum had none. Nor had `day.seen(v)` or `day.hunt(watch=v)`.
- **Cause:** `Stored.plus` made a new view without them, and the other two took only the addresses.
- **Fix:** all three keep them. `hypersum.keys(v)` is a bare set of addresses, as a number is bare, and the manual says so.
- **Test:** `test_whatever_a_vector_selects_has_the_vector_s` in `tests/analysis/test_every_caveat.py`.
