# R80: Columns such as `ssh_from,ssh_to` are read as ranges, even if one is chosen

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** `@logins.csv:ssh_from` over `bob,10.0.0.5,192.168.1.9` selects 3 billion addresses for one, with no note. So do `allow_from`, `changed_from`, and `ip_from` in a firewall's log. 0.5.0 read the chosen column alone. `nat_from,nat_to` with no choice is read as ranges too, as it was in 0.5.0, where R4's fix had refused it. A table with a falling row is refused.
- **Cause:** R61's fix. `are_ends` (`analysis/lists/headings.py`) takes any name with `_from` and `_to` for a range, unless it is on a short list of paths or the table has packets or ports. The values have no say.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r80_from_to_columns.py`.
