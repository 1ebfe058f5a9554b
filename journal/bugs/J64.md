# J64: a coordinator that nobody could call stayed for as long as it committed faster than a standby loaded the catalog

- **Found by** the fault check of one-way links, on a busy machine.
- **How it showed:** Both standbys had outvoted the coordinator, and then lost 19 tries to take over. Nothing was published for over 40 s. With a catalog that takes over half a second to load, no try could ever succeed.
- **Cause:** A takeover reads the head, loads the catalog, and then swaps the head. An outvoted coordinator is alive, and moves the head at least twice a second.
- **Fix:** The standby first swaps the head for one with no writer, which takes one round trip and deposes the coordinator. Then it loads.
- **Cost:** One more write to the catalog in such a takeover.
- **Test:** `test_a_deaf_coordinator_is_replaced_though_it_commits_faster_than_the_catalog_loads`, in `tests/simulation/test_one_way_links.py`.
