# R402: `--group` puts addresses in `other` that `--labels` names from the same database

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A MaxMind-format database leads 2002::/16 to its IPv4 tree. `top --labels` names 2002:c633:6407::1 as AS64500. `top --group-src FILE:asn` counts its packets under `other`. By reading, it is so for every prefix that a database leads there, such as ::ffff:0:0/96.
- **Promise:** docs/lists.md says that `--group` adds up by the names of `--labels`, and that only addresses without a name form `other`.
- **Cause, before the fix:** `_Database.entries` in `analysis/labels.py` iterates over the reader, which leaves out every second way into the IPv4 tree. `_Database.find` follows those ways.
- **Fix:** Look-ups step through the database's IPv6 space. A record that iterating didn't give shows a prefix that leads to the IPv4 tree, of any length. The nodes group such an address by the IPv4 one inside it. A first fix tried only four usual prefixes.
- **Cost:** Questions about IPv6 carry the IPv4 table too, and opening a database for groups takes one more look-up for each IPv6 network and each empty prefix between them.
- **Test:** `tests/analysis/test_labels_and_groups.py`.
