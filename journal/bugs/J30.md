# J30: `HypersumHalted` couldn't fire when the catalog was lost

- **Found by** a review of the project's own records.
- **How it showed:** None of 60 scrapes had the gauge.
- **Cause:** The scraper's token went with the catalog.
- **Fix:** Every node then gives that one gauge to any token.
- **Cost:** Anybody who reaches a node can learn that it is halted. Its other metrics are missing meanwhile.
- **Test:** `test_every_node_gives_the_halt_to_a_scraper_whose_token_was_lost`, in `tests/ops/test_false_catalogs.py`.
