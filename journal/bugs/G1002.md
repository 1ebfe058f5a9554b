# G1002: Compare charted a range of hours as a whole day

- **Found by** an independent tester, on release 0.10.0.
- **How it showed:** A night's last two hours came first, and the 20 hours outside it had "0 packets".
- **Cause:** Compare always asked for the 24 hours of the clock.
- **Fix:** If either side is a range, each gets a bar for each of its own hours or days, as in Hunt. A bar leads to that period.
- **Test:** `test_compared_nights_are_charted_by_their_own_hours` in `tests/console/test_links.py`.
