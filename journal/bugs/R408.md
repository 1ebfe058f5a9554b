# R408: `hunt --watch ADDRESS` watches something else if a file has that name

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** The working folder has a file named `203.0.113.9`, with a list of other hosts. `hunt --watch 203.0.113.9` reports no contact, though the address got 100 packets. No note says that a file was read.
- **Promise:** docs/hunting.md says that `--watch` reports any contact with these addresses, and docs/lists.md that a file is written as `@FILE`.
- **Cause:** `Site.read` in `analysis/hunt/site.py` takes any item for a feed if a file has its name.
- **Fix:** An item that is an entry is never a file's name.
- **Cost:** Such a file needs its `@`.
- **Test:** `tests/analysis/test_hunt_options.py`.
