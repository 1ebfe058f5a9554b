# R80: Columns such as `ssh_from,ssh_to` are read as ranges, even if one is chosen

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** `@logins.csv:ssh_from` over `bob,10.0.0.5,192.168.1.9` selects 3 billion addresses for one, with no note. So do `allow_from`, `changed_from`, and `ip_from` in a firewall's log. 0.5.0 read the chosen column alone. `nat_from,nat_to` with no choice is read as ranges too, as it was in 0.5.0, where R4's fix had refused it. A table with a falling row is refused.
- **Cause:** R61's fix. `are_ends` (`analysis/lists/headings.py`) takes any name with `_from` and `_to` for a range, unless it is on a short list of paths or the table has packets or ports. The values have no say.
- **Fix:** `from` and `to` never decide. The rows must all rise and one must be a whole block, or the table must be just `ip_from,ip_to` with each row inside one /16 or /64. Otherwise a chosen column is read alone, and the list is refused if none is chosen or if the rows [may be ranges](R110.md). `_start` and `_end` after an unknown name need such values too.
- **Cost:** Small ranges under `guest_from,guest_to` or `name,ip_from,ip_to` need the headings `first,last`, since a firewall's log looks the same.
- **Test:** `test_a_table_of_hosts_selects_just_them_or_is_refused`, `test_what_a_heading_or_a_choice_decides_is_read` and `test_what_has_two_readings_is_refused` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
