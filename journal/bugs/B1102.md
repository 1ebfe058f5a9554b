# B1102: a node of 0.10.0 could coordinate a newer catalog

Status: fixed.

- **Found by** a tester of the upgrade from 0.10.0.
- **How it showed:** A machine that had missed the upgrade joined, and coordinated. Each day's record that it rewrote lost its table.
- **Cause:** The table had been added without new numbers for the catalog and the protocol, while 0.10.0 was taken to be unreleased. The sample of that release in `tests/releases` had been written by the newer code too.
- **Fix:** Both have the number 8, and this release is 0.11.0. The sample was written again by the released commit.
- **Test:** `test_no_release_would_take_todays_catalog_or_nodes_for_its_own`, in `tests/releases/test_numbers.py`.
