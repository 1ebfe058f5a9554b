# R83: An inventory still selects whole subnets under some headings

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** `hostname,eth0,eth0_netmask` over `web,10.0.0.5,255.255.255.0` selects 256 addresses for one, with no note. So do `Device,Mgmt,Mgmt Mask` and `Hostname,Management Network IP,Netmask`. `hostname,network_ip,prefix` over `web,10.0.0.5,24` does too, and there 0.5.0 selected the host.
- **Cause:** Two gaps in R60's fix. If no heading of addresses or masks is known, the mask is joined to its address as in a line without headings, and `means_hosts` isn't asked (`Columns._holds_masks`). And `is_of_networks` finds the word `network` anywhere in a heading, which outweighs the column of host names.
- **Fix:** A column of masks under any heading goes through the rule for hosts and networks, and without headings an address inside its network is refused. A heading's last word says whether it holds networks.
- **Cost:** `10.0.0.5 255.255.255.0` needs a slash to mean its network.
- **Test:** `test_a_table_of_hosts_selects_just_them_or_is_refused` and `test_what_a_heading_or_a_choice_decides_is_read` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
