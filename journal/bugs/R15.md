# R15: a small scan hid its subnet's `change`

An independent tester of the clients and connectors found it. A scan of 120 packets removed the finding of a neighbour's transfer of 60,000, and a scan in hour 14 removed a silence in hours 3 and 4.

A host's finding explained its subnet's whole hour, whatever its size, and an explained rise skipped the look for a fall. A carpet hid a fall in the same way.

A rise on one link is now a `transfer` of its own, which no scan explains. A subnet is judged without its busiest host, and falls are always looked for. The cost is that a scan by another host than the busiest can be reported twice, as a scan and as its subnet's change.

In `tests/analysis/test_hunt.py`, `test_a_small_scan_does_not_hide_a_transfer_from_its_subnet` and the two tests after it show it.
