# `hunt` on the table

**The problem.** `hunt` knew only packets by hour, and had grown to 4,290 lines of rules that guessed the rest. On one day of a real server, 20 of its 21 "outbound beacons" were replies.
It missed floods of a minute, uploads of a few MB and scans of ports. On 219 nodes it took 22 to 55 s with no earlier day, and listed 1,587 findings. With counts a thousand times larger, its survey took 90 times as long.

**The decision.** One pass makes a *profile* of each day by itself: the largest hosts and links by 17 measures, each with 24 hours and the day. The reader compares the profiles. A second pass reads only the suspects' rows, and says who called.
The old rules are in the commit before this entry, and [hunt-rules](hunt-rules.md) states them. The thresholds are now the units in `measures.py` and the constants of `judging.py`.

## Where history comes from

These were settled by reasoning, and only the last was built.

| Option | Why it lost or won |
| --- | --- |
| Read all eight days side by side, as before | Rows cost several times what links do, and each day lies on other nodes. Every hunt would be eight scans, mostly fetched |
| Read today, and look up its candidates in the earlier days | The largest hosts are always candidates, and hold much of a day. And it gives no earlier day's own rises, from which we learn what is common |
| **A profile of each day, remembered** | A day's pass needs no other day, so it runs where the tile lies, and the reader keeps its result. A daily hunt reads one day. The price is that a first hunt reads eight, and that a large site's smaller hosts are cut |

A record that was cut counts as having the largest size that was cut, so a cut makes no false rise. It does hide rises: on a day with over 4,096 hosts or links above a measure's unit, only the largest 4,096 of that sort can be found, and a note says so.

Floods are read from the destinations' minutes and not from their rows, which saves a third section. Minutes have no source, so a download looks like a flood. The profile's own link records explain most of those, and the second pass drops the rest.

## The loop

These are nanoseconds of CPU for each row, on a generated backbone of 40 million packets, without decoding. They are single runs on a busy machine.

| | Rows by source | Minutes |
| --- | ---: | ---: |
| NumPy (`experiments/survey_in_numpy.py`) | 298 | 221 |
| The same, with every count times 1,000 | 637 | 447 |
| **C** | **36** | **22** |
| The same, times 1,000 | 147 | 70 |

We guessed 60 for NumPy. Both gave the same 10,822 records on a lifelike day. The whole command on that backbone went from 11.6 CPU seconds to 5.6, and takes 2.4 once the day's profile is kept.
With larger counts every link passes the units and gets its 24 hours worked out, which is the most that a row can cost.

On eight backbone days of 5 million packets each, which are too small to be kept, it took 2.3 s on three cores, and 0.9.0 took 2.4. Neither listed anything. So a small site's hunt is no quicker than before, though it reads the table.

With eight full profiles, of 130,000 records each, judging took the reader 4.5 CPU seconds. Slicing sorted profiles, and passing over the records that no day has at half their size, left 2.8. Judging the measures on threads makes that 1.5 s on three cores.

## What the first version got wrong

It found 32 of 33 incidents on the college's and the company's first seeds, but listed 95 other findings. Each change was made for the reason given, and several were tried together, so we have no figure for each.

| It listed, or missed | Cause | Change |
| --- | --- | --- |
| 60 beacons on the company | A page left open polls for a working day, and that is common there | A beacon must top the earlier days' new ones by half, in hours or in calls |
| An administrator's first login, as a new service | A port is seen only when it is used | A short visit from inside to a familiar port is none |
| A skipped backup; a file server's idle hour | Silence was judged against that hour alone | It must also be far below the host's quiet hours |
| New laptops, as sweeps | A host with no history counted as having three neighbours | It counts as a typical host, up to six. The median of today's hosts failed, since a lone scanner was its own median |
| A vendor's new servers, as floods | Each got a few calls from hundreds of inside hosts | That is no flood |
| Missed a spam run | Two scans in the week before set what was common | Without a daily crowd, large rises count as incidents and set no bar |
| Missed carpets | An office's busy hour has as many packets | A subnet's busiest minute, in which one host counts for 50 packets at most |
| Without `--home`, missed every scan by the college's hosts | The internet's scanners set the bar | Hosts that poll on most days, and seldom probe, are a class of their own |
| Missed a beacon of a person who browses a lot | Two of their links had been even by chance, which passed for a habit | A habit hides only a beacon of under three times its calls |
| Three public floods of two or three sources | With no history, a rise had to be eight times the unit | Three times, as elsewhere |

## Public captures

None has an earlier day, and all were at hand while the rules were tuned. Logs of connections were turned into packets, spread evenly over each.

| Input | Before | Now |
| --- | --- | --- |
| 14 floods of `StopDDoS/packet-captures` | 8 | All 14 |
| Ten short captures of `chrissanders/packets` and `stratosphereips/StratosphereLinuxIPS` | 0 | Three: the scan of 1,000 ports, a scan for Telnet, and one malware's 297 connections, which it calls guessing. The others are below the least sizes |
| A lab's day in `activecm/rita`, `valid_tsv` | Its known beacon was 17th of 46 | First of the beacons, on both of its UTC days |
| A server's days in `activecm/rita`, `missing_host` | 21 outbound beacons, 20 of them replies | No beacon. Eight and four findings on the days with a baseline: scans of its ports, guessing at SSH, and a download |

## What was lost

[Much of this was won back later](hunt-finished.md), when the public inputs were also run again.

- A scan that adds up only over days, or that a /24's hosts share.
- A flood of a few hundred packets from as many sources. A subnet that wakes, and one that loses only its working hours.
- On a first day, beacons between inside hosts, and all but six rises.
- A host that is down twice across two midnights may get another number on the third day than on the second.

## The old tests, sorted

The redesign deleted the old rules' tests, and with them cases that had nothing to do with those rules. We ran them again, and compared what each failing case expected with what was listed. Nearly all are days of links alone.

| Wrong or missed, and now right | Rule |
| --- | --- |
| A scan that is repeated gave up to 200 beacons, also with the table. So did an answered carpet | A crowd of steady links with like rates, at a scanner or a victim, belongs to that incident |
| A carpet's few sources were each a scanner | A crowd of scans that went mostly to the flooded subnets belongs to them |
| A scan and an answered flood of one host merged, or hid each other | Without the table, each hour that they share goes to one of them |
| Any scan hid any flood of packets at the scanner, also with the table | Answers are at most 32 for each packet sent, as elsewhere |
| A download hid the upload of the next hour, also with the table | Each way of a link has the hours that it leads |
| A day was a transfer beside an earlier one that was captured in part | That day's sums are scaled by its hours |
| An even exchange was `outbound`. A beacon's hours had a later upload's. A prefix's value added peaks of different hours | Each now claims only what its figures show |
| A slow sweep on a first day | Its day is set against its busiest hour |
| A first day listed 25 findings | Six, for which the kinds take turns, and the leader of each top list |

**Only the old rule or wording,** so the expectation was rewritten: a flood's value is packets; a crowd of callers is one beacon; a flood's second day is still news; ten heavy senders are a flood; a smaller burst is a transfer; the words of `why`, notes and commands.
Tests of the old survey's tables, of the glance's lookout and of the subnets' habits went with that code.

**Still missed,** and kept as strict expected failures in `tests/support/analysis/misses.py`. Most lie under the least sizes, above all thin floods, which 0.9.0 found by their sources. Finding those needs a further measure in the survey.
We considered calling a subnet flooded whenever what its three busiest hosts leave is still a rise. That would show a carpet beside a larger flood, but without ports it would make a flood of four downloads, so it was not built.
Pairs of incidents that are drawn at random, and a backbone's slow scans, were run once and not restored: the pairs that failed were under the least sizes, or one sum.

These changes moved no score: the college has 14 of 14, the company 19 of 19 and the two unseen networks 29 of 30, with the same number of findings on quiet days.

## What stands in the way of 5 s

A node's share of the standard run is about 11 million rows and 15 million minutes. The loop takes 0.7 s of that, and decoding more (projected; it was not run at that size). The reader then needs 0.7 CPU seconds to open eight full profiles, and 2.8 to judge them. A first hunt with a week of earlier days does it eight times, and will miss the target.
Making each day's profile at its publication would end that, but a profile depends on `--home`, which the cluster doesn't know.
