# R131: ranges that look like an ordinary table are read as their first addresses

Status: fixed.

- **Found by** the developer who fixed [R120](R120.md) and [R121](R121.md).
- **How it showed:** With no note, `office,24,10.0.0.0` selected one address for 256 if no line above it looked like headings, and `10.0.0.1, 2, 3` one for three.
- **Cause:** Without headings, a number before the address was not weighed, and no number was weighed as a last octet.
- **Fix:** Lists are read by [a grammar](../list-grammar.md). A table with a bare number or a second address is refused until the user chooses, as in `:ip`, `:ip+count` or `:first..last`.
- **Test:** `test_any_other_table_is_refused_with_a_choice_that_gives_its_meaning` in `tests/analysis/test_lists.py`.

## What remained in 0.6.0

| Only the first address is selected | It looks just like |
| --- | --- |
| `ip,count`, where the count is of addresses and is no network's size | A list of hits |
| A chosen column under unknown headings, if its ranges are larger than a /8 and no whole blocks, or overlap beside a count of bytes | A log of links |
| Last octets under an unknown heading that isn't next to the address, as in `IP,Name,Bis` | An inventory with rooms or racks |
| `10.0.0.5,20` without headings | A host with a port or a count |
| `10.0.0.5 WORD 20`, where the word for "to" is unknown. `bis`, `hasta` and a few others are refused | `10.0.0.5 vlan 20` |
| A range's ends on two lines, in a form that [R203](R203.md) doesn't know | Two named hosts |

A reader sees only the bytes, so it can select the right addresses for at most one of each pair. All that is left is to refuse both.
[The last rule of lists](../lists.md#one-last-rule) doesn't help, since no address is left over.

That was tried: every small number after an address was refused unless a known heading explained it, and so was every pair of columns whose rows all rise.
All five cases of the test were then refused, but so were 35 ordinary lists in the other tests. Among them were `ip,count`, `10.0.0.5,80`, `10.0.0.30 - 8 attempts` and `ip,name,room`.
Those are far more common than such ranges, and refusing a few of them was a bug already ([R90](R90.md)), so it was taken out.
