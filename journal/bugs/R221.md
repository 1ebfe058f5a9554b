# R221: Sound tables are refused for the words at a row's end

- **Found by** an independent tester of the readers. It is a side effect of the fix of [R200](R200.md), whose cost names the first two forms only. 57bde9bf reads all of them, and 0.5.0 all but PowerShell's.
- **How it showed:** `@FILE:source` is refused for a table laid out as by `iptables -L -n`, once a rule ends in `tcp dpt:22`. So is `@FILE:Source` for Wireshark's plain text, whose `Info` has several words. Labels are refused for a table like PowerShell's `Format-Table` with `Name` before a `Description` of two words, and for `ip hostname aliases` with two aliases. With no column chosen, `abuse 10.0.0.1 2027-01-04 10:00` is refused under `Source Indicator Last_Update`, as is `a,10.0.0.1,Cisco, Inc` under `host,target,vendor`.
- **Cause:** `Alignment._may_have_moved` in `analysis/lists/layout.py` supposes that the extra words may stand anywhere, even if the chosen cell starts right under its heading. One narrow gap in the headings turns the cut of [R201](R201.md) off. `matters` is true for any heading that has `end` or `last` in it, such as `vendor`.
- **Fix:** A row that can be cut where its headings start is passed if that cut and the count of its words agree on its first address, and on the chosen cell or label. A heading such as `vendor` or `Last_Update` hints at an extent only beside one that hints at a start. Empty headings between tabs don't matter after the chosen column, unless another heading names an extent.
- **Cost:** `10.0.0.1 nas files backup` under `ip hostname aliases` is still refused, with its cause, unless it is lined up. It has the shape of `10.0.0.0/24 Guest network 100` under `prefix name vlan`, so any reading is a guess.
- **Test:** `test_a_row_whose_cell_is_sure_is_read_whatever_its_width` and `test_a_label_that_is_lined_up_under_its_heading_may_have_text_after_it` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
