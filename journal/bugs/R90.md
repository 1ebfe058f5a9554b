# R90: Plain lists under `ip,count`, `ip,ttl` or `ip,host` are refused for one row

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** `address,count` over `10.0.0.128,128` and `10.0.0.5,7` is refused, since the column "may give numbers of addresses". Those are the headings that another refusal recommends. So are `ip,packets` and `ip,ttl`, even as `@FILE:ip`, but only if half of the rows fit, so the list must be short. `ip,host` of any length is refused for one reverse name such as `static.128.0.0.10.clients.example.com`, where `ip,hostname` is read. 0.5.0 read all of them rightly.
- **Cause:** R82's fix weighs sizes under any heading, and `Columns._of_lengths` (`analysis/lists/columns.py`) doesn't ask `is_count` about them. R81's fix takes `host` for a heading of addresses (`Columns._is_text`), and the digits within a name for an address.
- **Fix:** A heading that names its numbers, such as `ttl` or `packets`, decides whatever they are. `count` doesn't say what it counts, so it is refused only if more than half of the rows fit as sizes. A cell that is one host's name holds no address.
- **Cost:** A list under `ip,count` whose every count fits its address is still refused, since a registry's file looks the same. The message names a heading that settles it.
- **Test:** `test_what_a_heading_or_a_choice_decides_is_read` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
