# R30: A rolled-up CSV export with no IPv6 cell read back as unequal to its own cells

- Found by: an independent tester of the clients and connectors.
- How it showed: `equals` was False, and `-` raised.
- Cause: A family without cells got the whole length, and lengths were compared for both families.
- Fix: An array in memory takes the other operand's lengths for a family of which it has no cell.
- Cost: None.
- Test: `test_a_table_without_ipv6_fits_any_length_of_ipv6` in `tests/exports/test_foreign.py`.
