# No digit of the console is cut

In Chromium, Compare showed "525,02" above "3", a filter showed `/2` of `/28`, and Drill broke addresses inside an octet.
The old test missed them: it looked only for text past a card's right edge, on days of a thousand packets.

The cause was `overflow-wrap: anywhere`, which had been added wherever a table overflowed, and fields of a fixed share of the row.

| Option | Result |
| --- | --- |
| Break anywhere, as before | The halves read as other numbers |
| Scroll sideways | The last column shows "10," for 10,715, which is the same fault |
| Stack rows below a fixed width | The width depends on the numbers, the addresses and the drill's fields. Not built |
| Measure each table, and stack its rows only if it is wider than its card | Chosen. It is measured when a table arrives and when the window changes |

Fields are as wide as their longest line. The test now scales every count to a full day's, and checks each run of digits on ten pages at 14 widths from 390 px.
It failed on seven of those pages before the change. Chart axes keep short forms such as 60.2B, since each bar has its exact value as a tooltip.

## A mapped address

A filter of `::ffff:10.0.0.1` selects the IPv4 form too, because logs write IPv4 so. The address's own page counts only the mapped packets, so its links showed 204 for 4.
Making the hexadecimal spelling exact would silently change lists that Python wrote. Adding the IPv4 form to Exclude would change findings as well.
So links write `::ffff:10.0.0.1%ipv6`, which every command also takes.
