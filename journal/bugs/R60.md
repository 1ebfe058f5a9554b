# R60: An inventory of hosts selected their whole subnets

- Found by: an independent tester of the readers.
- How it showed: `host,ip,prefix` over `web,10.0.0.5,24` selected 256 addresses, where 0.5.0 selected one. Both releases did so with a column of netmasks.
- Cause: R3's fix applied a headed column of lengths to every row, and dropped the host bits.
- Fix: An address that doesn't start its row's network means the network under a heading such as `network`, and itself in a table with a heading such as `host`. With neither, it is refused.
- Cost: `ip,netmask` over `10.0.0.5,255.255.255.0` needs another heading.
- Test: `test_an_inventory_selects_its_hosts_and_not_their_subnets` and `test_a_host_with_a_length_is_refused_if_no_heading_says_which_is_meant` in `tests/analysis/test_list_extents.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
