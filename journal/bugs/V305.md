# V305: The address page leaves out bytes silently

- **Found by** an independent tester of the console.
- **How it showed:** An open page had no bytes and no reason, until it was reloaded.
- **Cause:** Nothing in the list of days changes when bytes come.
- **Fix:** The page gives the reason, and asks again every ten seconds while they may come.
- **Cost:** Those questions, which are mostly answered from the cache.
- **Test:** `test_an_address_says_why_it_has_no_bytes_and_gains_them` in `tests/console/test_pins.py`.
