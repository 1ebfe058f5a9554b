# R84: Two kinds of plain inventory are refused

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** `ip,name,room` is refused if its one numbered room is 30 and that host is 10.0.0.8. Labels under `ip,name` are refused for one name such as `#30`. And `@FILE:ip` of `hostname,ip,subnet,mask` is refused, though it means the hosts whichever column the mask is about. 0.5.0 read both inventories rightly.
- **Cause:** Since R62's fix, cells with words have no say in `Columns._of_lengths`, even under a heading that isn't one of lengths. `Columns._owners` refuses a mask after two columns of addresses, whatever the headings say.
- **Fix:** Under a heading that isn't one of lengths, cells with words count against lengths, and a column of labels is never doubted. A mask that follows the only column of networks belongs to it.
- **Cost:** None.
- **Test:** `test_what_a_heading_or_a_choice_decides_is_read` and `test_a_label_is_only_text` in `tests/analysis/test_list_rules.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
