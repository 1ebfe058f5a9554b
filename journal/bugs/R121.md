# R121: Columns of lengths, sizes and last octets are still passed over

- **Found by** an independent tester of the readers.
- **How it showed:** `Subnet,Mask bit count` or `Network,VLAN Subnet` over `10.0.0.0,24` selects one address for 256, with no note. So does `Subnet,Size` over `10.0.0.0,/24 (256)`. `Network,Usable` over 62 and 30, and `Network,count` over 64 and 32, lose their networks though every row fits. `From IP,To` and `Guest Start IP,Guest End IP` over `10.0.0.10,50` select one address for 41. It is a variant of R111.
- **Cause:** In `analysis/lists/`, `headings.is_count` lacks the exception for masks and prefixes that `is_measure` has, and `is_measure` takes `vlan` anywhere in a heading. `lengths._Fit` wants one size of 128 or more, even beside a column that is headed as networks, and `LIKE_LENGTH` allows no second number. `ranges.require_no_short_end` knows fewer pairs of headings than `ranges.headed`, which refuses the same headings over whole addresses.
- **Fix:** A column of numbers is passed over unweighed only if its [whole heading is known](../lists.md#unknown-headings). Any other is weighed as lengths, sizes and last octets, by its cells' first word. A column that is headed as networks is refused if nothing gives its lengths.
- **Cost:** A short table whose numbers fit by chance, under an unknown heading, needs a known one such as `hits`.
- **Test:** `test_no_heading_or_choice_lets_an_entry_lose_its_extent` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
