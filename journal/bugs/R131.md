# R131: ranges that look like an ordinary table are read as their first addresses

Status: open.

- **Found by** the developer who fixed [R120](R120.md) and [R121](R121.md).
- **How it shows:** `ip,count`, where the count is of addresses and is no network's size, selects one address a row. So does a chosen column under unknown headings, if its ranges are larger than a /8 and no whole blocks, or overlap beside a count of bytes. So does a column of last octets under an unknown heading, if it isn't next to the address. So do `10.0.0.1, 2, 3` without headings, and `10.0.0.1 WORD 20` where the word for "to" is unknown. `bis`, `hasta` and a few others are refused. A length is lost too if it stands before the address, as in `office,24,10.0.0.0`, if no line above it looks like headings. A remark of unknown words with only spaces between them, such as `# Name Laenge Netz`, looks like any sentence.
- **Cause:** The first has the same bytes as a list of hits, the second as a log of links, and the third as an inventory. The next two look like a host with two counts, and like `10.0.0.1 vlan 20`. The last looks like a row's number or a count. [The last rule of lists](../lists.md#one-last-rule) doesn't help, since no address is left over.
- **What failed:** Refusing such tables stopped ordinary ones, which was [R90](R90.md). See [the rules of lists](../lists.md#unknown-headings). Nothing in the file tells the two meanings apart, so no reader can be right for both.
- **Test:** `test_ranges_that_nothing_marks_as_such_are_read_whole_or_refused` in `tests/analysis/test_list_rules.py` is expected to fail.
