# Questions are reduced in a tree

## The problem

On a full day and 440 nodes, 0.6.0 took 19 s for `stats` of a /3, 24 to 43 s for a list of 5,000 addresses and 70 s for `hunt`. The client planned every scan, connected to every holder and merged every answer, while the median node used a tenth of its core.

**Roofline** (calculated). A core reads and filters a stored cell in about 10 to 20 ns. Two billion cells, both ways, on 1,000 cores are under 0.1 s. The rest is calls, at about 1 ms each, and merging. One process that makes 4,000 calls needs seconds, and two levels of 32 need about 0.2 s.

## Options

| Option | Verdict |
| --- | --- |
| The client plans, and a node only fans the scans out | Not built. The client would still read the pages of every tile, and `hunt` has 200 periods |
| Nodes stream to their parents | Not built. A stalled reader would hold memory on every lead, and a failed lead's stream would need resuming |
| Large results wait in scratch | Not built. `query --limit 10` would write the whole day first |
| **A bounded reply that names the ranges that it left** | Chosen. It is a pure function, so retrying, hedging and cancelling are those of any job |

The price is that an answer which turns out too large for its reply is worked out twice. So scans start in waves, each sized by the answers of the last.

## Measurements

`experiments.question_tree`: 48 one-core nodes on one shared machine of 32 cores, at a load of 25 to 95. The day has 20 million cells in tiles of 40,000. Each figure is the median of three real commands, old and new were not run in turn, and all outputs were equal. Trust the client's CPU and links more than the times.

| | Before: seconds | Client's CPU | Links | Now: seconds | Client's CPU | Links |
| --- | --- | --- | --- | --- | --- | --- |
| A row | 0.37 | 0.28 | 4 | 0.32 | 0.27 | 3 |
| `host` | **0.34** | 0.28 | 8 | 0.53 | 0.31 | 6 |
| The scanner's `host` | 1.32 | 1.10 | 74 | 0.67 | 0.37 | 6 |
| `top -n 1000`, with a filter | 2.75 | 2.49 | 157 | 0.67 | 0.25 | 3 |
| `stats` of a /3 | 1.24 | 1.16 | 51 | 0.88 | 0.27 | 4 |
| 5,000 addresses and the scanner: `stats` | 6.00 | 6.37 | 474 | 0.90 | 0.26 | 4 |
| `seen` | 2.84 | 2.45 | 54 | 2.55 | 0.44 | 4 |
| `export` | 2.68 | 3.01 | 276 | 1.63 | 1.07 | 3 |
| `hunt`, with no earlier day | 1.95 | 1.01 | 95 | 1.55 | 0.35 | 4 |
| The whole day's `export` | 4.44 | 5.37 | 146 | 3.17 | 3.21 | 10 |
| That `stats` of a /3 as a node is paused, once | **1.31** | 1.22 | 59 | 1.67 | 0.33 | 4 |

With 30 commands at once the machine's cores are the limit, and nothing was gained: the median took 4.3 s before and 4.4 now, and the slowest 10.9 and 13.1. No full day was run, nor a close beside analysts.

`bench.questions`: a folder of 44 million cells on three of those cores, from a running process. Milliseconds, as the median and the worst of five.

| | hypersum | DuckDB 2.0.1 on sorted Parquet | ClickHouse, in chdb |
| --- | --- | --- | --- |
| A row | 5.0; 6 | 8.8; 14 | 4.9; 5 |
| A column | **3.9**; 5 | 8.7; 36 | 4.6; 13 |
| `host` | 25; 30 | 49; 67 | **18**; 24 |
| The scanner's `host` | 121; 212 | 115; 139 | **47**; 93 |
| `top -n 1000`, which is stored | **7.9**; 8 | 348; 505 | 172; 206 |
| `stats` of a /3 | 300; 415 | 912; 1,232 | 300; 745 |
| `stats` of 5,000 | **659**; 860 | 2,009; 3,325 | 1,147; 1,734 |
| `seen` of 5,000 | 1,195; 1,327 | 998; 1,316 | **591**; 689 |
| `top` of six hours | **113**; 123 | 1,521; 5,092 | 718; 1,783 |
| `top` of new links | **320**; 379 | 2,023; 3,077 | 940; 1,255 |

Where hypersum loses, it decodes more. `seen` reads the day and then its hours, and `host` reads the day's row twice, in blocks of 8,192 cells.

| Smaller change | Gain |
| --- | --- |
| A node gets narrow scans by the dozen. This came after the first table | `host` on 20 nodes: 122 to 69 ms with warm links, and 218 against 244 with cold ones |
| Ranges are looked up in sorted rows, a list's sieve is hashed, `largest` first rules most values out, and a folder's workers start after 0.2 s of scans in all | Measured only together: `stats` of 5,000 from 1,360 to 700 ms, and the scanner's `host` from 420 to 150 |

## What failed

- Spreading scans evenly is wrong for narrow ones. It made `host` call most of the cluster, which is the first table's loss.
- `seen` counts a scanner's peers on the nodes, by adding its column to its row. The first version filtered that sum, so with `--src` it kept packets from other sources. The seeded comparison with DuckDB found it.
- A folder's workers started only when one scan had waited 0.2 s. On three cores none ever did, so one core did everything.

## Groups and new links

A group isn't a range of keys, so it can't be a roll-up. Each scan puts numbers in place of addresses, and the sums are merged on the way up. With one end grouped, the client gets a cell for each pair of group and address.
`top --by links` of that folder takes 1.3 s with 3 groups, and 4.3 s with 3,000 groups of 65,536 prefixes, or 5.5 s if only the sources are grouped.

`--new-since` is one more layer of a scan, whose keys are dropped before any roll-up. So a prefix's new packets are the sum of its hosts', which `host` relies on.

## On separate machines

`bench.day`'s `ask`, on 219 one-core machines with a full share each (a quarter of a day). Seconds, with start-up, one run each. The first ran beside a pass over bytes and the second didn't, so the pair overstates the gain.

| | Row | Column | `top` | `-n 1000` | `host` | The scanner's | 5,000: `stats` | `seen` | `export` | A close beside 30 readers; alone |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The tree above | 1.14 | 0.57 | 0.55 | 0.57 | 1.24 | 2.11 | 4.18 | 3.56 | 1.27 | 9.0; 5.1 to 8.6 |
| With the next table's changes, but for its last two | 0.42 | 0.55 | 0.38 | 0.64 | 0.75 | 1.06 | 1.48 | 4.40 | 1.59 | 5.3; 4.3 to 5.0 |

There `hypersum --version` takes 0.17 s and NumPy 0.14, so 0.31 of the 0.5 s is gone before any question. A new TLS connection takes 13 ms or more.

| Change | Why, and what it gains by itself where that is known |
| --- | --- |
| A reader gets its roots, and no roster. Its two links are opened while NumPy is imported | The roster grew with the cluster, and four links were woken in turn |
| Roots ping the relays, and even one row goes through its band's relay | Two open links are quicker than one idle one |
| Only the command that is run is prepared | Typer took 4 ms for each of five |
| `host` gets a side's totals, hours and top peers from one sweep, and bytes from the hours alone | Four sweeps for six, and three readings of a scanner's row for five. In a folder, from 4.9 to 1.4 times ClickHouse's time |
| A job's reads from one holder share a call | |
| The reader turns columns round only if they are likely to fit | It read 8 MB of a /3 or of a long list, gave up, and then scanned |
| A reader that has asked for 3 s waits from a close's first signs | Thirty readers in a loop got remembered answers, so the load was calls, and only scans gave way. Making everybody wait would cost single questions seconds, half of the time |
| A root with several readers has other nodes lead | Calculated: 90 sweeps of 32 calls are 5 s of one relay's core. Not measured |
| A small tile is read through a list's gaps, and scans with many spans are spread | That `seen` made 400,000 slices, since each addition was sliced for each address. Its scans counted as narrow, so they went to nodes by the dozen: a few were at 90% and the mean at 15% |

**`seen`** now adds each day's rows to its columns on the nodes, for every entry. A prefix is counted from its peers' rows, since a range of those has its own distinct peers. That is also how one grouped end is added up.
In a folder of 30 million cells, old and new in turn, once: `seen` of a /3 2.3 to 1.0 s, `top --group-src` with 3,000 groups 3.5 to 2.1, and `seen` of 500,000 addresses **2.9 to 3.6**.

**A slow root.** Probing roots would miss one that is slow only at the job. So a second root gets a sweep after a second, whatever the first says. Equal jobs wait for each other, and small answers are remembered, so its leads seldom work twice. Handing a large answer to all who waited took a node to 1 GB with 200 readers.

**A plan's memory.** A lazy plan would still hold every day's list of tiles. So a sweep takes only the first tiles of each period, and leaves the rest of its range as a reply does.

**Many days** (`experiments.many_days`, one core's full shares). `top` of 30 days takes 1.0 CPU s and reads 330 MB, `stats` 2.1 s and 630 MB, and `seen` of 90 days 0.2 s and 31 MB. A lead plans its 931 scans in 0.09 s, and no node gets over 33.
Most of those bytes cross the network. **Projected** at an assumed 5 ns a byte at each end: 5 s for `top`, 9 s for `stats`, and 3 to 8 s for `seen`, by how many days are some entry's first or last.

`bench.questions` again: 30 million cells, four cores of a busy machine, median and worst of nine in milliseconds. The peers now give `host`'s bytes too.

| | hypersum | DuckDB | ClickHouse |
| --- | --- | --- | --- |
| A row | 4.8; 6 | 7.6; 38 | **4.5**; 6 |
| A column | **3.8**; 5 | 5.7; 8 | 4.3; 89 |
| `host` | 18.7; 27 | 54; 88 | **17.6**; 33 |
| The scanner's `host` | 56; 78 | 75; 120 | **50**; 65 |
| `top -n 1000` | **7.8**; 115 | 217; 226 | 138; 162 |
| `stats` of a /3 | **143**; 154 | 325; 413 | 237; 292 |
| `stats` of 5,000 | **388**; 457 | 991; 1,141 | 832; 1,137 |
| `seen` of 5,000 | **379**; 507 | 400; 509 | 497; 727 |
| `top` of six hours | **64**; 79 | 561; 616 | 387; 485 |
| `top` of new links | **206**; 248 | 741; 869 | 490; 694 |

`host` is 98 slices of about 350 µs, of which 75 are native. Four threads took longer than one (64 ms against 38), and the folder's workers 21.

## What a test found

About 650 random questions went through the commands to a folder, 3 nodes and 36 nodes, and were compared with a count of the written packets in plain Python. Half ran while two nodes at a time were killed or paused. Six large ones, of up to 1.4 million rows, were compared with DuckDB on a folder and on 40 nodes. No count was wrong. Under those faults the slowest small question took 6.7 s, with all nodes on three cores.
Thirty questions at once were exact, and the nodes' CPU was back at idle within a second of Ctrl-C.

The faults were where two features meet, and where too many nodes are down:

| Fault | Rule now |
| --- | --- |
| With all holders of a tile down, a question never ended. A job's refusal is a reply's body, so each counted as progress | A request gives up when nodes still refuse it 30 s after the first did |
| `diff DAYT22 --against-hour 21` compared with nothing, so every link was new | `--against-hour` replaces the range's hours. A range that has none of the selected hours is refused |
| `--skip-missing` moved `--from`, `--to`, `--against 1d` and `Day.new` to another day | They count from the days that were asked for |
| `--new-since` counted from a first day of which `--hour` left nothing | It counts from the first selected hour |
| The console compared a range with its own first day, and `against_day=7d` could include `day`, so nothing was gone or new | It follows `diff`'s rules |

What remains: `--skip-missing` prints a line for each missing day, and JSON repeats them all in each row. An empty `drill(...).to_pandas()` has no columns. `--each day` has a row of zeros for a day of which `--hour` leaves nothing.

The changed tests in `faults/panels.py`, `test_children`, `test_readers`, `test_precedence`, `test_forks` and `kept/stale.py` are as strict as before. `test_limits` no longer checked that another token's question is read beside stalled bodies, and now does again. `test_scan` no longer holds `host` to one request, since it now makes several.

## What a second test found

About 4,000 random questions were compared with sums of the packets of seven hand-made days, with IPv6, the ends of both address spaces, and a day of ARP alone. They went through the commands, Python and the console's JSON, to folders (one built by 0.6.0) and to 6 and 12 local nodes, with nodes paused or killed, and after late files. None had a wrong number.
The 12 nodes had teams of 4, and scans and replies some hundreds of times smaller, so that small days took a full day's paths. Only that showed the first fault below.
`hunt` and `--follow` gave twelve planted incidents of a generated day, four of them in IPv6, and nothing else.

| Fault | Rule now |
| --- | --- |
| A short list failed over many small periods, such as 8 addresses over 90 days of 100,000 cells. Small tiles are read through a list's gaps, so two cuts of a scan could fall in one gap | A piece with no span is left out |
| A glance reported a flood of a host that had only been part of a carpet, hours before it became a suspect | A glance reports only what touches the hours that it read |
| A glance forgot the growth of the hours that it didn't read, so a tap's backlog could hide a scan from all glances | Those hours keep their growth, and get a turn at a later snapshot |

`--new-since` still fails despite `--skip-missing` if all its days are missing, since every link would pass for new, and now says why. What remains: a follower's findings on a cluster seldom have bytes, since it hunts a snapshot before they are counted.

Of the changed tests, `test_what_recurs_is_summed_up_and_crowds_out_nothing` had stopped reaching its limit, since a hunt's first survey has a limit of its own. It now lowers both. Those in `kept/`, `test_scan`, `test_follow`, `test_against_oracle`, `test_against_duckdb` and `simulation/test_table_steps` read as strict as before.
