# R402: `--group` puts addresses in `other` that `--labels` names from the same database

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A MaxMind-format database leads 2002::/16 to its IPv4 tree. `top --labels` names 2002:c633:6407::1 as AS64500. `top --group-src FILE:asn` counts its packets under `other`. By reading, it is so for every prefix that a database leads there, such as ::ffff:0:0/96.
- **Promise:** docs/lists.md says that `--group` adds up by the names of `--labels`, and that only addresses without a name form `other`.
- **Cause:** `_Database.entries` in `analysis/labels.py` iterates over the reader, which leaves out every second way into the IPv4 tree. `_Database.find` follows those ways.
- **Fix:** A look-up of one named IPv4 network shows which of four usual prefixes lead to the IPv4 tree. The nodes group such an address by the IPv4 one inside it.
- **Cost:** Questions about IPv6 carry the IPv4 table too. Any other prefix that a database leads there is still `other`.
- **Test:** `tests/analysis/test_labels_and_groups.py`.
- **Expected failure:** `test_a_database_may_lead_any_prefix_to_its_ipv4_addresses`, in the same file, with 64:ff9b::/96.
