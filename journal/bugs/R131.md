# R131: ranges that look like an ordinary table are read as their first addresses

Status: open in part. What remains has the same bytes as an ordinary list with another meaning.

- **Found by** the developer who fixed [R120](R120.md) and [R121](R121.md).
- **How it showed:** With no note, `office,24,10.0.0.0` selected one address for 256 if no line above it looked like headings, and `10.0.0.1, 2, 3` one for three.
- **Cause:** Without headings, a number before the address was not weighed, and no number was weighed as a last octet.
- **Fix:** A number before the address is refused if it fits every row as a length. So are two numbers after the address, if in every row that has both they rise from its last octet.
- **Cost:** A few lines of `uniq -c` whose counts all fit as lengths, or of `10.0.0.1,22,80`, need headings.
- **Test:** `test_a_length_before_its_address_or_a_run_of_last_octets_is_refused` and `test_counts_and_ports_around_an_address_are_passed_over` in `tests/analysis/test_list_rules.py`. For what remains, `test_ranges_that_nothing_marks_as_such_are_read_whole_or_refused` is expected to fail.

## What remains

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
