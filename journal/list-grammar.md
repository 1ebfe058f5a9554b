# Reading lists by a grammar

## The problem

Release 0.6.0 read a list by weighing its headings and values ([lists.md](lists.md)), in 2,405 lines. Dozens of bugs had been fixed in it, each by another case.
Two could not be: [R131](bugs/R131.md) and [R242](bugs/R242.md). Exports of other tools showed more. An inventory's `192.0.2.10/24` selected 256 addresses,
a row that `!` switched off was selected, and so was an ipset's exception.

No reader can end these by looking harder. `10.0.0.5,20` is a host with a port in one file and a range in another, and the bytes are equal.
So a reader that answers is wrong for one of them. Refusing both had been tried and taken out, because the refusal had nothing to offer.

## The decision

A table is read without an option only if it has one reading. Any other is refused with its columns and the choices to type. [The manual](../docs/lists.md) has the grammar.
The package now has under 900 lines. Commands, Python, `--labels` and the console all use it.

| Option | Result |
| --- | --- |
| Keep the reader, and refuse any number that it passes over | Ends both bugs and deletes little. Not built |
| Require a column for every table | `name,ip,owner` has one reading, so asking gains nothing. Not built |
| Allow several entries on a line of a file, if at most one is a bare address | `10.0.0.0/24,10.9.0.1` is also a route and its gateway. It needs `:all`. Not built |
| Take a plain `:network` at its word | 0.6.0 applied a mask or a `prefix_length` beside it, so the same command would silently select less. It is refused until `=alone` or `/len` is added. The short list of such headings only ever refuses |
| Refuse host bits everywhere | They are documented as dropped, and block lists have them. They are refused in a table or under a heading, where inventories are |
| Treat ` ; ` as a remark | It would hide `10.0.0.0 ; 24`. It is tried as a separator first, and a feed's `PREFIX ; TEXT` is then a table with one reading |
| Treat `!` as a remark | In pf and Snort it negates, so skipping the line would select the exception. It is a remark only on a line with no address |
| Pass over any address amid text | Wrong guess: `Scanners: 10.0.0.1, 10.1.0.7` then lost its first address. It is passed over only under headings, in a row that has its entry |
| A field for the column beside each filter of the console | A first line such as `:ip` needs no new state, and links carry it. The page's buttons write it |

Labels keep two conventions. The column headed `name` or the like is the label, which selects nothing. A number beside a prefix needs no choice, since it is often the label.

## What it costs

The tests of 0.6.0 had 340 lists in their tables of cases, which favour odd ones:

| Now | Lists |
| --- | --- |
| Select the same | 56 |
| Are refused, with choices to type | 137 |
| Are refused, and need editing | 9 |
| Are refused, as they were | 122 |
| Are read, and were refused | 16 |

None that both readers accept selects another set. The last 16 are the limit that the manual states: text such as `class C` is not interpreted, a JSON array of two addresses is two entries,
a host name above the first address is a title, and a chosen column is the user's word. `python -m experiments.list_readers` compares the two readers.

## Speed

A million rows, by `Addresses.parse` alone, on three cores of a busy machine. The CSV has four columns.

| Reader | Bare addresses | CSV | Ratio |
| --- | --- | --- | --- |
| 0.6.0, one run | 1.9 s | 38 s | 20 |
| Lines fed to `csv` by a generator, and one search a row for rival cells, one run | 1.4 s | 3.0 s | 2.1 |
| Pieces without remarks go straight to `csv`, one run | 1.0 s | 2.2 s | 2.2 |
| One search over the distinct cells of 128 rows, slowest of three | 1.5 s | 2.2 s | 1.5 |

A CSV in which two other columns differ in every row took 2.2 s against 1.0 s in one run, so the ratio depends on the table's width and variety.
Prefixes took 9.4 s until they too skipped the checks, and then 1.8 s. A test holds the quick way to the same results as the checks.

## What a test found

An independent test used about 135 small files, written in the shapes of feeds, firewall exports, inventories, command output and JSON, and followed the advice of the refusals.

| Found | Fix |
| --- | --- |
| For `any` or a host name in a chosen column, the advice was `:all`, which dropped the choice. It selected destinations with sources, a mask as an address, and one address of each block of a registry's file | `=skip` adds to any choice, and the advice keeps the rest. It also reads `ip route`, and tables with a footer |
| `"A ; B"` in a cell lost B as a remark | A semicolon before an address parts entries |
| `12 #b` before the address cut off its row | A remark starts only after the row's address |
| `web,A;B` as the first row made the semicolon the separator | A mark that the line above has too comes first |
| A hosts file with tabs on some lines and spaces on others could not be read | A line with an entry, words and no tab shows that tabs only line words up |

The quick way covered the benchmark's table, and few real ones. A million rows, in seconds. The first column is one whole `stats` command on a very busy machine,
the faster of two runs. The second is the processor time of `Addresses.parse`, the slowest of three. So compare each with its own first row.

| Table | Before | After | Why it was slow |
| --- | --- | --- | --- |
| Bare addresses | 1.6 | 1.4 | |
| Six quoted columns | 11.2 | 2.4 | The heading `last_online` might have been an end |
| `ADDRESS:PORT` in five quoted columns | 17.6 | 2.6 | The port |
| `ADDRESS ; TEXT` | 11.9 | 2.3 | The space, and a look for remarks on each line |
| A third of the rows are host names | 11.0 | 1.8 | `:all` checks every cell, and `=skip` doesn't |
| Prefix, number and quoted name | 3.8 | 2.6 | |
| Four columns, not ASCII | 2.8 | 2.7 | Decoding takes 0.7 s |

Bare addresses took as little as 1.0 s, so wide tables still take 2 to 2.5 times as long. The `csv` module alone takes 0.5 s of that.

A bad cell above the first address passed for a title, without a word: `any`, `192.0.2.l`, or a spreadsheet's `198051100009`. Now the rows below a table's headings are data, and so is a lone word that starts with a digit.
The price is that `Blocked hosts, January` right above `host,ip`, with no blank line, is refused, since it has the shape of `host,ip` above `web,any`. In a file of one column no bytes tell `any` from a heading.

Not fixed:

- A router's `network ADDRESS MASK` has no choice that reads it. Other lines of words have `:all` since [P306](bugs/P306.md), and addresses inside text have `=inside` since [J306](bugs/J306.md).
- `ADDRESS MASK` in one cell of a CSV is refused with a message about spaces. Some firewalls export that.
- A version such as `7.2.1` counts as a mistyped address, so its table needs a column chosen, and `:all` is refused.
- `:all`, several columns, `net/len`, `first..last`, `=host`, and labels with a number beside each prefix take the slow way. `:all` took 11 s for a million rows.
- `192.0.2.10 - 11 printers`, chosen as `:1`, is one address. That is rare.
- In a console of 470 px or less, a filter with a whole IPv6 prefix and a second entry overflowed its field. No number or address in any table was cut or broken from 360 px up.
