# R407: Followers that differ in `--home`, `--known` or `--all` share one state file

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** One `hunt --follow` runs. A second, with another `--home` and with `--all`, exits with "database is locked". By reading, if it is started after the first has stopped, it prints none of the findings that the first has printed.
- **Promise:** docs/hunting.md says that there is a file for each store and set of options.
- **Cause:** `identity` in `hunt` (`cli/hunting.py`) leaves out those three options.
- **Fix:** They are part of the file's name. A new file begins as a copy of the one that 0.7.0 would have used.
- **Cost:** A follower that changes one of them starts afresh, as with other options.
- **Test:** `tests/analysis/test_hunt_options.py`.
