# R170: A list passes over text that names addresses

- **Found by** a developer, from testers' leads.
- **How it showed:** `["10/8", "192.0.2.1"]` selected one address, and exited 0. So did `192.0.2.1,172.16/12`, a JSON object with only `"rule": "deny 10.0.0.0/8"`, and a cell such as `10.0.0.2 spare` in a column of text.
- **Cause:** Each place that passed text over had its own check, or none.
- **Fix:** [One last rule](../lists.md#one-last-rule) compares what was written with what was read.
- **Cost:** A date or a switch's port such as `10/8` is refused unless a heading names it. JSON takes about twice as long to read.
- **Test:** `test_what_looks_like_an_address_is_not_passed_over` and `test_every_address_in_a_generated_list_is_accounted_for` in `tests/analysis/test_list_accounts.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
