# R15: a small scan hid its subnet's `change`

An independent tester of the clients and connectors found it. A scan of 120 packets removed the finding of a neighbour's transfer of 60,000, and a scan in hour 14 removed a silence in hours 3 and 4.

A host's finding explained its subnet's whole hour, whatever its size, and an explained rise skipped the look for a fall. A carpet hid a fall in the same way.

The reported hosts' packets are taken off the subnet's, and what is left must rise too. A scan accounts for at most 10 packets a destination, so a host can't hide its own transfer either. Falls are always looked for. The cost is that a scan with more tries than that can be reported twice, as a scan and as its subnet's change.

In `tests/analysis/test_hunt.py`, `test_a_small_scan_does_not_hide_a_transfer_from_its_subnet` and the two tests after it show it.
