# R407: Followers that differ in `--home`, `--known` or `--all` share one state file

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** One `hunt --follow` runs. A second, with another `--home` and with `--all`, exits with "database is locked". By reading, if it is started after the first has stopped, it prints none of the findings that the first has printed.
- **Promise:** docs/hunting.md says that there is a file for each store and set of options.
- **Cause:** `identity` in `hunt` (`cli/hunting.py`) leaves out those three options.
- **Suggested fix:** Add them to the identity. A follower that finds no file under its new name should begin with a copy of the old one, so that an upgrade repeats nothing.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r407_followers_with_other_options_share_a_state.py`.
