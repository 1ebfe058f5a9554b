# R401: In a table of groups, a wide range takes the packets of the prefixes inside it

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A table has `10.1.0.1-10.1.255.254,campus` and `10.1.0.0/24,lab`. `query --group-src` gives the 100 packets of 10.1.0.77 to `campus`, and has no row for `lab`. With `10.2.0.0-10.2.2.255,clinic` and `10.2.2.0/24,ward`, it invents the group `clinic; ward`. `--labels` reads the same entries.
- **Promise:** docs/lists.md allows ranges in a table of labels, and says that the longest prefix wins.
- **Cause:** `_Prefixes` in `analysis/labels.py` cuts a range into prefixes, and then ranks each piece by its own length. The pieces at a wide range's ends are small, so they beat or equal the narrower entries there.
- **Fix:** Each piece keeps the size of its entry, and takes the name of the narrowest entry around it. Labels and groups read the same pieces.
- **Cost:** None.
- **Test:** `tests/analysis/test_labels_and_groups.py`.
