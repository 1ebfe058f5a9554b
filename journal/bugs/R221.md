# R221: Sound tables are refused for the words at a row's end

Status: open. Rank 3.

- **Found by** an independent tester of the readers. It is a side effect of the fix of [R200](R200.md), whose cost names the first two forms only. 57bde9bf reads all of them, and 0.5.0 all but PowerShell's.
- **How it showed:** `@FILE:source` is refused for a table laid out as by `iptables -L -n`, once a rule ends in `tcp dpt:22`. So is `@FILE:Source` for Wireshark's plain text, whose `Info` has several words. Labels are refused for a table like PowerShell's `Format-Table` with `Name` before a `Description` of two words, and for `ip hostname aliases` with two aliases. With no column chosen, `abuse 10.0.0.1 2027-01-04 10:00` is refused under `Source Indicator Last_Update`, as is `a,10.0.0.1,Cisco, Inc` under `host,target,vendor`.
- **Cause:** `Alignment._may_have_moved` in `analysis/lists/layout.py` supposes that the extra words may stand anywhere, even if the chosen cell starts right under its heading. One narrow gap in the headings turns the cut of [R201](R201.md) off. `matters` is true for any heading that has `end` or `last` in it, such as `vendor`.
- **Fix:** None yet. Between spaces, pass a row whose chosen cell or label starts at its heading's place in the line. Also pass one whose chosen cell is its first address, under the first heading of addresses.
- **Test:** `tests/finds/readers/r221_free_text_at_a_row_s_end_is_refused.py`.
