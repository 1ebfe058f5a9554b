# Finishing `hunt`: the same for any tiles, and no worse after an upgrade

**The problem.** [The redesign](hunt-on-the-table.md) left one wrong answer, 45 expected failures that 0.9.0 had passed, and five deleted files of tests. Nearly all the failures were on days without the table, which is every day that a user has stored. Those days had hardly been benchmarked, and the week in which old and new days meet never had.

**The decision.** The design stays. It gains three measures and one rule for crowds, and it loses the rule that set older days aside.

## What depended on the tiles

| Cause | Effect | Now |
| --- | --- | --- |
| A scan described only a suspect's 64 busiest services | A client of 400 services was "flooded" by its replies. A service that was rare in each scan was not named, though it was the busiest | All services travel, as arrays of 16 bytes each |
| A scan kept the first 1,024 ports that a host served | Which new services were found | The lowest 1,024 are kept, by each scan and again when they are joined |

Keeping the busiest 64 of the whole would also have been the same for any tiles, but still wrong. Keeping every served port would have let one tarpit cut all other hosts' services.
`test_hunt_tiles.py` compares whole findings at three sizes of tiles and scans, with the table and without. A single link with more rows than a scan holds was judged in parts, until [R1302](bugs/R1302.md).

## The 45 cases

| Cause | Cases | Won back | By |
| --- | ---: | ---: | --- |
| A flood needed 1,800 packets, and a subnet's 4,500 | 24 | 23 | A host's sources are a measure on days without the table. A subnet needs what a host does. No subnet's crowd takes all the places of those that are looked into |
| A scan without opens needed 90 hosts | 3 | 3 | The hosts that were only touched are a measure, from 51 |
| A host's packets were judged only by the link | 7 | 6 | They are a measure, in hours in which nothing else of the host stands out |
| Separate sweeps were one sum | 3 | 3 | A sum needs hours without a pause |
| A load went to its three largest parts | 3 | 1 | Over ten neighbours that stand out alike are one finding |
| A second outage got another number | 1 | 1 | The number leaves out what went on from the eve |
| A beacon of five hours on each side of midnight | 3 | 0 | |
| A steady scan on a first day | 1 | 0 | |

Restoring the old tests showed four more wrong findings, which are mended. A flood became a carpet on its third day. A glance took a sweep's answers, or an upload, for a flood. A burst on a steady link was dropped unless it doubled the day. And an IPv6 carpet beside an IPv4 beacon or flood ended the hunt with a `ValueError`.

## What each change did

These are the campus, the hosting site, two colleges, two companies and the offices, which have 117 incidents and 36 quiet days. Each cell has the incidents in the first ten, and all findings on quiet days. "Without" reads the same stores by their links and bytes.

| Each on top of the last | With the table | Without |
| --- | --- | --- |
| Before | 115, 10 | 98, 9 |
| The three measures, the subnet's least size and the sums | 115, 10 | 100, 9 |
| A beacon may also be more even than is common | 115, 10 | 102, 9 |
| Its hours before midnight count; bursts on steady links; one finding for a crowd | 115, 10 | 105, 8 |
| Without the table, a beacon need only top what is common | 115, 10 | 107, 8 |

Taking one measure out of the final rules, without the table: sources cost four incidents, and the other two none. Those two stay for the tests' cases, and add no finding on these quiet days.

| Tried and dropped | Why |
| --- | --- |
| Touched hosts include TCP, from 51 in a day | Five busy desktops became scanners |
| A slow sweep of touched hosts on a first day | A quiet backbone's servers became scanners |
| A subnet's least size at 1,200 | Forty hosts that fetch from one server became a carpet |
| Evenness as the count of hours within 15% of their neighbour | Seven more false beacons on quiet days. The median step has none, so this gain is fragile |
| Sources without the rule for crowds | A carpet on a busy subnet gave over 100 floods, and pushed a scan of ports to rank 16 |
| A beacon's margin at 1.25 without the table | One more of 121 on the colleges and companies, where 1.05 gave five, for one more false finding |

## The week after an upgrade

The same networks, with the table on only the newest days. We had guessed that this week would lie between the two columns above.

| Days with the table, the hunted one included | Before | Now |
| --- | --- | --- |
| 1 | 93, 9 | 101, 11 |
| 2 | 109, **5,610** | 100, 11 |
| 3 | 112, **5,491** | 100, 12 |
| 4 | 113, **447** | 117, 31 |
| 5 | 114, 109 | 117, 17 |

With one or two earlier days, nothing said what is common for the table's measures, so every scanner was news. Now a measure waits for three earlier days, and a note says so. The price is that scans of ports, guessing, services and short floods are missed on the first three days, unless three earlier days are rebuilt.
From the fourth day on, the older days used to be set aside, so weekly jobs were news. Now they count.

## Scores of the final rules

All labels are model-labelled. **No network is blind any more.** The campus and the hosting site, on which [the blind test](hunt-blind.md) ran, were a check after every change here. They still have 29 of 30, and two findings in ten quiet days. Without the table they have 21, where they had 19 and 0.9.0 has 21.
Seeds 71 and 72 of the college, the company and the offices chose the beacons' margin for days without the table. Seed 73 was run once, at the end, so it is a fresh seed of known networks.

| Incidents in the first ten; findings on all quiet days | Seeds 71 and 72: 106, and 32 days | Seed 73: 53, and 16 days |
| --- | --- | --- |
| 0.9.0 | 104; 63 | 51; 18 |
| Before, without the table | 90; 11 | |
| Now, without the table | 97; 9 | 50; 10, on days that 0.9.0 stored |
| Before, with the table | 99; 7 | |
| Now, with the table | 99; 8 | 52; 10 |

**So 0.9.0 still finds a few more, and lists more that is false.** Without the table, four of the nine misses on seeds 71 and 72 are on the college and the company. The other five, and six of the seven with the table, are on the offices' third day of like incidents in one week, by when those count as usual or common.

The public inputs were all seen while the rules were tuned. `bench/hunt_public.py` hunts them, and the rules before this work list the same for the lab, and for the server's days with a baseline.

| Input | Now |
| --- | --- |
| 14 floods of `StopDDoS/packet-captures` | Each is first, as a flood |
| `synscan`, `aurora`, `ratinfected`, `cryptowall4_c2` and `ek_to_cryptowall4` of `chrissanders/packets`, and the six captures in `dataset/` of `stratosphereips/StratosphereLinuxIPS` | Four of 11: three scans, and 297 connections as guessing. The earlier ten were not recorded by name, so the fourth is no gain |
| `valid_tsv` of `activecm/rita` | The known beacon is first of six on one UTC day, and second on the other |
| `missing_host` of the same | No reply is a beacon. The two days with a baseline have one finding each: a scan of 612 ports, and 2,546 failed connections. The earlier run had eight and four, with a converter that was not kept |
| The analyst's eleven scripts of wrong answers | None shows its fault |

## Time

The real command on four cores of a busy machine, five times each in turn, with no kept profile. The figures are the median and the worst seconds, and the median CPU seconds.

| | Before | Now |
| --- | --- | --- |
| The campus and its week | 1.66 (1.89); 2.87 | 1.71 (2.02); 2.94 |
| A backbone's first day, 20 million packets | 1.74 (1.81); 3.32 | 1.57 (1.69); 3.21 |
| A company's week that 0.9.0 stored | 1.86 (2.13); 3.38 | 2.06 (2.29); 3.68 |

The new measures first cost a third more in the reader. Making the links' series once, and only when a rise needs explaining, won that back with the table. Without it a hunt takes a tenth longer. Nothing was timed on a cluster.

## The old tests

Fifteen cases are strict expected failures, with their reasons in `tests/support/analysis/misses.py`: eight of the 45, and seven among those that were restored.

| Of 0.9.0 | Now |
| --- | --- |
| `test_hunt_pairs.py` | Restored. A figure for the whole day is not compared, since it counts both incidents' peers |
| `test_hunt_bytes.py` | Restored, with the services of the finding's hours. Every finding has bytes now, so the test of those that don't is gone |
| `test_hunt_open_cases.py` | All four cases are back, and three pass |
| `test_hunt_tables.py` | `test_hunt_survey.py` sets the new loop against a plain count |
| `test_hunt_glance.py` | Restored for floods. **A glance no longer reports scans,** which wait for the next whole hunt, so the cases of sweeps are gone |
| Every planted event on a first day | They have earlier days, since a steady scan or an outside host's beacon needs those now. A slow event's value is the day's |
| Subnets that wake or fall, in six tests; scans that add up over days, in two | One expected failure stands for each kind |
| Two stray hours beside two busy ones are no transfer | Gone. In under three hours the least sizes alone decide, which short captures need |
| A flood of 120 or 200 single packets, on a day with the table | Still 16 and 10 times as heavy. Minutes have no sources, and reading the destinations' rows would be a third pass |
| A flood's or a scan's direction without the table; 1.6 packets a peer; a busy hour's `change`; notes that count habits or name hours that no like day has | Gone or reworded with their rules |
| The reader gets no more events from more scanners; the lifelike site's ranks; a quiet tap's host without the table | The first is a profile's cut, which `test_hunt_table.py` tests. The second is `bench.hunt_networks offices`. The third already failed in 0.9.0 |
| A backbone's first day has no finding | It still has false beacons, which the test leaves out |
