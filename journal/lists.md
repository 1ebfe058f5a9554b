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

## Unknown headings

The reader once refused only under headings that it knew to be dangerous, such as `end` or `mask`. Each word that it lacked lost addresses, and three rounds of adding words didn't end that (R80, R110, R111, R120, R121).
Now a column beside the addresses is weighed by its values unless its whole heading is known to be harmless, and the choice of a column excuses nothing. A missing word can then cause a needless refusal, which names the way on.

Refusing every unknown column was the other option, but it would stop nearly every inventory. So values that look harmless still pass: a range under unknown headings that is larger than a /8 and no whole block,
or a count of addresses that is no network's size. [R131](bugs/R131.md) lists them, and what refusing them would cost.

## One last rule

Each way to pass text over had a check of its own, and each had its own idea of an address ([R170](bugs/R170.md)). Now `words.sightings` alone says what looks like one.
`accounts` counts those in each row, and in each whole JSON document, and subtracts the ones that were read. What is left stops the command, unless a heading or the choice of a column rules it out.
That replaced the checks for a stray column, for a row without an entry, for text after an address, and two for mistyped JSON.

| Option | Why not |
| --- | --- |
| Ask only whether the address is in the set | `10.0.0.0/8` is lost unseen beside `10.0.0.0` |
| Let only headings such as `note` rule an address out | Feeds mention addresses under any heading, and 0.5.0 read them |
| Take any `N/M` for a prefix | `24/7` and `9.8/10` stop ordinary tables. `10/8` can be a date too, so it is refused unless a heading says so |
| Drop the rules for ranges and lengths | A lost length leaves no address behind, so the count can't see it |

Of 80,000 generated tables and documents, 23,000 were read, and none of those lost an address. In one run of 100,000 rows on a busy machine, JSON took twice as long as before, and a plain list as long.

## Remarks that may be headings

Each guess at whether a `#` line is headings caused the next bug (R142, R160, R161, R164, R165). Now `remarks` takes one for the headings only if no sentence looks like it:
it has Zeek's mark or a cell `#`, or it is as wide as the row and has no space after its separators, has only known headings, or has the chosen column.
Any other that hints at headings, wherever it stands, is tried as the headings of its rows. Unless they select the same either way, with the same column of labels, the list is refused.
A refusal under such headings counts only if the rows have a number or an address that ends in .0, since nothing else could have an extent ([R197](bugs/R197.md)).

| Option | Why not |
| --- | --- |
| Try every remark | Unknown headings are weighed more strictly than none, so `# Scanner IP list, from the SOC` would stop an ordinary list |
| Take no remark for headings | Feeds write `# network,prefix_length`, and their users can't edit them |
| Take the reading that isn't refused | `# Internal IP list, by VLAN id` would hide the length in `10.0.0.0,24` |
