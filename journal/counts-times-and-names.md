# Counts, times and names in other tools

## Counts

From 30 packets to 10, pandas' `diff()` of a Parquet export gave 1.8e19, DuckDB raised an error, and two `grb` exports wrapped. Parquet, grouped Parquet and `grb` were unsigned.
Python's arrays were int64 already, and refuse 2^62. All are now int64, through one function that refuses 2^63. So do `mtx`, which SciPy reads as int64, and lists' `to_pandas`, where pandas would choose uint64 by itself.
A decimal type would hold every count, but pandas makes objects of it. 2^63 bytes are 280 years of the planned traffic at 1,500 bytes a packet.

A `grb` of 0.4.0 is known by being UINT64 and unmarked. New ones are marked by their name, so that rule stays.

## Times

DuckDB can't cast `2027-01-04T14`. It stood in exports, `drill`, `seen` and `stats --each hour`, and `drill`'s minutes had no zone. All now read `2027-01-04T14:00:00Z`, which a selection takes too.

| Parquet's column | `table.hour == "2027-01-04T14"` in pandas, as an old program has it | Chosen |
| --- | --- | --- |
| The hour as longer text | Silently false | |
| The hour as a timestamp in UTC | Still right | Yes |
| The day as a date | Its comparison with text is silently false | |
| The day as text, as before | Still right, and both tools cast it | Yes |

`stats --each hour --json`, `host`, `manifest` and `series` keep a `day` and an `hour` from 0 to 23. DuckDB adds those with `day + to_hours(hour)`, so a change would gain nothing.

## Names

A group that its file called `other` was added to the addresses with no name: 40 packets for 10. One called `unaddressed`, or like a reason, had rows of its own, but any `GROUP BY` merged them.
Refusing the name would shut out a database that its user can't edit. Renaming ours for good would break every reader. So ours gives way only when the file has the name, and becomes `(other)`.

| Also looked at | Result |
| --- | --- |
| A zone called `other` | Refused, as before. It is typed on the command line, so it is easily changed |
| Labels and taps called `caveats`, `unaddressed` and the like | They are values, or keys of an object of their own, and never stand beside our keys |
| A list's column headed `all` | The heading wins over the choice `:all`, as before |

## The memory of a roll-up

`export --rollup 24,64` of one IPv6 source, with each peer in a /64 of its own, from a folder on three cores. Each figure is the command's own peak in one run, in MiB.

| Peers | 0.9.0 | Now | Without `--rollup` |
| --- | --- | --- | --- |
| 12 million | 389 | 338 | 149 |
| 48 million | 538 | 351 | 157 |
| 144 million | 955 | 373 | 161 |

It was a fault. A function inside `scan.evaluate` called itself, so a cycle held every slice that a scan had read until the garbage collector ran. Reading commands run it after 100,000 new objects, and array work makes few.
[An earlier run](address-lists.md) had put the growth down to answers that are fetched ahead, which was a wrong guess. Nodes ran the same code. The 35 MiB that still differ were not traced.
