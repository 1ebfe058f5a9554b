# Reading lists of addresses

Nine bugs had one root: the reader guessed a table's layout from a sample and from its values, and passed over whatever didn't fit.

Now `grid` only cuts text into rows, `columns` judges each column from every row, with `ranges` and `lengths`, and `reader` applies that row by row. A heading decides, as a whole.
Without one, values can only cause a refusal. The one exception is two rising columns of which a row runs from a .0 to a .255, since published range files have no headings.

| Option | Why not |
| --- | --- |
| A larger sample | Cloud providers' files put IPv6 last, however long they are |
| Refuse any address outside the chosen column | Feeds mention addresses in their notes |
| Apply every column headed `length` | A packet has a length too, as in Wireshark's CSV. It is applied only if every row is a network of that length |
| Take any two headings with `start` and `end` for a range | A tunnel has two ends too. Known words such as `dhcp` make a range, and so does one name with both endings, unless it names a path. Any others are refused |
| Apply a column of lengths to every row | An inventory gives each host's subnet. A heading must say whether hosts or networks are meant |
| Take `from,to` for ranges | Tables of links have those headings too |

The price is time: the rows are read twice, and again if a column may hold lengths or a second address. On a busy machine, in one run each,
a million plain addresses took 3 s for 1.8, and a CSV feed of a million rows 14 s for 1.6. That misses the feed's target of 4.8 s.
