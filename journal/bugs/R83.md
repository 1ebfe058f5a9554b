# R83: An inventory still selects whole subnets under some headings

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** `hostname,eth0,eth0_netmask` over `web,10.0.0.5,255.255.255.0` selects 256 addresses for one, with no note. So do `Device,Mgmt,Mgmt Mask` and `Hostname,Management Network IP,Netmask`. `hostname,network_ip,prefix` over `web,10.0.0.5,24` does too, and there 0.5.0 selected the host.
- **Cause:** Two gaps in R60's fix. If no heading of addresses or masks is known, the mask is joined to its address as in a line without headings, and `means_hosts` isn't asked (`Columns._holds_masks`). And `is_of_networks` finds the word `network` anywhere in a heading, which outweighs the column of host names.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r83_inventory_selects_subnets.py`.
