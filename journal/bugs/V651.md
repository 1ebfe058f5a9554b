# V651: The console's Filling page said nothing of a deletion during an outage

- **Found by** a run of the tests in which processes were stopped for 7 s at random.
- **How it showed:** A day was deleted while the page could not list the days. Afterwards the page showed the day's new life, or no day, without its notice.
- **Cause:** Every page was opened again after an outage, and the new Filling page knew nothing of the life that the old one had shown.
- **Fix:** That page reloads itself, so an outage no longer has it opened again.
- **Test:** `test_filling_tells_of_a_deletion_during_an_outage` in `tests/console/test_standing.py`.
