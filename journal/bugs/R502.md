# R502: `=inside` takes a prefix before a slash for one host

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A table of sites has the cell `10.1.0.0/16 / 2001:db8:1::/48`. The command refuses it and advises `:nets=inside`. That selects only 10.1.0.0 of the first prefix, so `stats` gives 1 of 101 packets, with no note. `10.1.0.0/16 / 10.3.0.0/16` and `10.1.0.0/16?` do the same, the first even with `=network`. Release 0.7.0 has no `=inside`.
- **Promise:** docs/lists.md says that `=inside` selects the addresses that stand inside text, and that only a URL's path is no prefix length.
- **Cause:** It came with the fix of [R424](R424.md). `closed_up` in `analysis/lists/cells.py` removes the spaces around the second slash, and `addresses_in` then takes any length that `/` or `?` follows for a path.
- **Suggested fix:** Close up no slash that follows a length. Where a length leaves no host bits and no scheme stands before it, ask for `=host` or `=network`.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r502_inside_takes_a_prefix_before_a_slash_for_one_host.py`.
