# Address lists: what a line means, and a million of them

## The problem

Release 0.4.0 took every word of a list as an address. So `192.0.2.0 255.255.255.128` selected two hosts, a row that began with a
semicolon vanished, and feeds with other columns were refused. A million entries took 47 s and 1.3 GB.

## What a line means

| Option | Why not, or why |
| --- | --- |
| Pick out whatever looks like an address | It takes every feed, but drops a mistyped address in silence, and takes a reporter's address for an indicator |
| Refuse all but plain lists | It is safe, but users then convert feeds by hand, which is where the masks go wrong |
| Decide what each column is from all its cells, and hold every row to that (chosen) | A bad cell in an address column is still refused with its line. Where two readings are plausible, it refuses and names both |

A mapped address selects both its IPv4 and its IPv6 form, since packets can carry the second. The whole block `::ffff:0:0/96` doesn't: it is in lists of
bogons, and as `--exclude` it would have removed all of IPv4.

**A wrong guess.** We first decoded with charset-normalizer, limited to five encodings. It read the ASCII line `10.0.0.1 ; 10.0.0.2` as UTF-16. Without that
encoding it still read a UTF-8 table with one Cyrillic name as Windows-1252. Columns of numbers give a statistical detector nothing to work with. ftfy's
`guess_bytes` has fixed rules: a byte-order mark, then UTF-8, then Windows-1252.

## Four rules in place of lists of words

Three patches in a row added words to the lists of known headings, and each let a variant through or caused a new bug (R4, R60 to R62, R80 to R84).
A list of exceptions fails towards a wrong answer, since an unknown word gets the usual guess. These rules fail towards a refusal.

| Rule | What it replaced |
| --- | --- |
| Headings that a link may have too make a range only if the values bear them out. Otherwise a chosen column is read alone | Any `_from` and `_to` was a range, unless the name was on a list of paths |
| An address outside the columns that are read needs a heading over it, or the user's choice of a column | It was looked for only in a row that had no other |
| An address inside its network is a host or the network only if a heading says so | A mask without a known heading always meant the network |
| Numbers that fit their addresses as sizes are refused, unless their heading names what they are | Only under `size` or the like |

No rule can tell `deny,10.0.0.5,10.0.0.9` from `lab,10.0.0.5,10.0.0.9` under `ip_from,ip_to`, so both are refused.
A test, which went when [a grammar](list-grammar.md) replaced these rules, held generated lines and tables to them. It found that a title between spaces passed for headings.

The rules for ranges and for lengths each have a file, which judges a pair or a column from one summary of its rows. Reading 40,000 generated tables
before and after that change showed one new wrong answer before it landed: a chosen column without a heading became ranges, as in R80. It is refused.
The thresholds stay. Refusing every pair or number that no heading explains would be shorter, but would refuse the output of `uniq -c` and any two hosts on a line.

## Speed

These are single runs of `stats --either` with a million entries, on a folder with a day of 4.2 million cells, on a loaded machine.

| Step | Plain list | CSV feed | Largest process |
| --- | --- | --- | --- |
| 0.4.0 | 47.2 s | Refused | 1,340 MB |
| `inet_pton` for plain words; sets as arrays; long lists planned as 16,384 ranges, and cut to each scan's rows | 4.0 s | 16.9 s | 243 MB |
| IPv4 bounds as 32 bits; a feed's row skips the checks if it is shaped like the last | 3.8 s | 5.4 s | 188 MB |
| A long list is held and sent as packed differences; a feed is in memory once, and not three times | 4.1 s | 4.1 s | 110 MB |

Testing an unsorted column against a list took 86 ns a cell for 5,000 addresses, and 331 for a million. A table of the prefixes that have any, looked at first, makes that 5 and 97.

The aim was a tenth of both. A list of columns can't be cut to a scan's range, so each scan under way holds a copy. That copy is now 1.6 MB and not 8, which a cluster's network gains too.

## `seen`

Exact peers over a week need the cells, so the entries' cells of each day go through an external sort, keyed by entry and peer. That also gives each
entry's first and last day, and only those days are read by the hour.

For 5,000 addresses over seven such days, one scan for each hour and one day at a time took 6.3 s. One scan across a day's 24 hours, with four days
streaming at once, took 2.5 s. But on a cluster such a scan fetches nearly all of the hours' tiles from other nodes, and one day of 480 million packets on 24 separate machines took 6.5 s.
Now each hour's tiles are scanned where they lie, and up to 32 scans of one node share a request. The folder's week takes as long as before.

## The same temporary file bounds a roll-up

A rolled-up row that spans scans used to wait in memory. `export --rollup 24,64` of one IPv6 row took 472 MB with 12 million peers and 680 MB with 48 million.
With the pieces in a temporary file it took 416, 475, and with 96 million peers 329 MB. What remains is the answers that are fetched ahead.

## A lock that a fork inherited

A forked child hung in a test. In Python 3.11 all instances of a class share one lock for each `cached_property`, and a child inherits it held. Readers now use a property that has no lock.
