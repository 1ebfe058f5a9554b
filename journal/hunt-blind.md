# Judging `hunt` on networks that it was not written for

**Problem.** The new rules found every incident on the two networks that their author had at hand, with 0.1 to 2.7 findings on a quiet day. The old rules had looked as good on their own generator.

**Method.** A model that had seen neither the rules nor any generator wrote a college (`bench/networks/college.py`): three weeks, three seeds, 15 quiet days, and 42 days of incidents. Its truth is model-labelled.

| Rules, on the college | Incidents in the first ten | Findings on a quiet day (most) |
| --- | --- | --- |
| 0.6.0, which has no `--home` | 17 of 42 | 337 (358) |
| As first written, and blind | 30 | 55 (204) |
| A beacon's subnet must be new to its caller | 40 | 9.1 (16) |
| And a host that begins a beacon on most days has a habit | 41 | 3.9 (9) |
| And an outside address must top any earlier day's, not an ordinary day's | 41 | 2.2 (5) |

**So the first blind test failed.** 95% of its false findings were beacons. A vendor moved its server within a /24, and each of its hundreds of clients had a new steady link. They pushed floods and true beacons out of the first ten.
Neither of the author's networks had a service that moves.

- The subnet is judged for each caller, and not for the site. At 2 billion cells nearly every /24 is called by somebody.
- The first try at habits counted the earlier days on which a host had a new beacon, and made things worse: 11.9 findings. Cameras that pick a time server at local midnight cross midnight in UTC, and such a beacon is an event only on its second day. Counting first days mended that.
- The last rule first covered only the rules about peers. A wide scanner then came back as a rise in packets.

The price: a beacon into a /24 that its host already calls, or from a host with that habit, is listed only with `--all`. `bench.hunt` finds the same incidents as before, and its campus fell from 2.7 findings to 1.6.

**The college is now tuned on,** so another model wrote a company in the same way, and the final rules ran on it once. Nothing was changed afterwards, and its misses were not looked into.

| On the company | Incidents in the first ten | Findings on a quiet day (most) |
| --- | --- | --- |
| 0.6.0 | 30 of 50 | 267 (278) |
| Now, with or without `--home` | 46 | 1.5 (4) |

It lacks two of nine days of beacons, one of seven of slow scans, and one of three of DNS tunnels. So the target for quiet days is met there, and that of every incident is not.
What is left on the college's quiet days is mostly laptops with a new address, whose every link is new, and scanners that last for days.

## The design on the table, on a campus and a hosting site

[The rules that replaced those above](hunt-on-the-table.md) were designed on generated networks too, so its scores there say little. This test was written from the issue and the manual alone, without reading `hunt`'s code, tests or benchmarks. The manual does state the least sizes. The seeds and the incidents' sizes were fixed before the first run, and all labels are model-labelled.

    python -m bench.hunt_unseen write DIR && python -m bench.hunt_unseen score DIR

| Network | Taps | Ordinary traffic |
| --- | --- | --- |
| A campus with public addresses | Border, server room and dormitories, which overlap | Browsing by day and by evening, laptops that come and go, calls, cloud saves, file sharing, a nightly backup, weekly patches and a weekly audit, polling devices, monitors |
| A hosting site | Two carriers, which split conversations, and racks, which overlap both | 120 web sites, 200 rented servers, DNS, mail, a game, crawlers, deployments, backups to a new address each night, monitors, 300 password guessers a day |

Both get scans and backscatter. Each has 17 days of 2 to 4 million packets, all IPv4: a week of history, five days with three incidents each, and five quiet days. An incident counts only if a finding of the right kind names its host and touches its hours.

### Blind scores (9309925d)

These networks have [since been used as a check](hunt-finished.md), so later scores on them are not blind.

| | In the first ten, with the right direction | Findings on the five quiet days |
| --- | --- | --- |
| Campus | 14 of 15 | 0, 0, 0, 1, 0 |
| Hosting | 15 of 15 | 0, 1, 0, 0, 0 |
| Campus, 0.9.0 | 11 of 15 | 0, 2, 0, 2, 0 |
| Hosting, 0.9.0 | 10 of 15 | 1, 0, 3, 0, 0 |

- The miss is a beacon every ten minutes. It was listed, but as `guessing`, since two taps made 212 connections of its 106.
- 0.9.0 has no kinds for guessing and services. It listed three of the hosting site's five misses as transfers.
- The false findings on quiet days were a laptop's busy day as a `scan`, and a game server's two idle hours. Days with incidents had four more: that scan twice, and a laptop's absence twice.
- The very first run had quiet days of 1, 1, 0, 1, 1 on the campus, and the same 14 incidents. The generator's taps share a clock to the microsecond, so `build` left the dormitories' file out as a copy on most days, said so, and `hunt` rightly reported a quiet tap. The days are now built with `--separate`, and the captures are unchanged.

The details of the 29 findings were worse than their ranks:

| Detail | Blind result |
| --- | --- |
| Services and names of taps | All right. A flood also names taps that saw only its victim's other traffic |
| Start minute | 19 right, and one a minute early. Nine have none: four sweeps, a scan of ports, two services and two silences |
| Rate | Right where there is a start. The five other scans have an average over whole hours, 1.5 to 30 times too low, and nothing in the output says so |
| Seen twice | Claimed of two incidents that the carriers had split in halves. Not said of two that the racks saw whole and each carrier in part |
| Who called | `peer` for three UDP floods, from a few unrelated TCP opens |
| Sources | A flood by 300 hosts "came from 1,593 sources", which were all of that hour's |
| Commands | The seven that were tried ran after the captures had expired. That of a silence lists its hours by size |

Other uses:

- A cluster and a folder gave the same findings for the day that was compared, and the console and Python gave the same incidents.
- `--follow` posted a flood's first minute to a webhook 5 s after the files were sent. A header and Apprise's `json://` arrived too.
- After the captures had expired, a flood was set against "under 80 on earlier days", where the figure had been 426.
- On three campus days that 0.9.0 built, it found five of nine incidents, with nothing false, and said what it couldn't tell.
- With no earlier day it listed 24 or 25 findings, and said that it had nothing to compare with. Some details there were wrong: a `start` hours after the finding's first hour, and "no handshake shows" of two mail servers that call each other.

### Later corrections (tuned)

No rule that chooses or ranks findings was changed, so the scores are the same: 29 of 30, and two findings in ten quiet days.

| Fault | Cause | Now |
| --- | --- | --- |
| Seen twice, both ways | Taps' totals were compared, and two halves are equal too | Taps are compared on each link, service and hour. All four cases are right |
| A server that scans had no `direction`, `peer` as its caller, and its visitors' service | The end with more opens was the caller, over all the host's traffic | If a host's own calls rose, only those count. This showed only with no earlier day, on a mail server |
| A UDP flood had a caller | Any open would do | A flood has one only if its opens are what rose |
| A start a minute early, or hours late | One visitor tops a median of nothing. The threshold came from the busiest hour | The minute before needs a second's worth of the incident. The threshold comes from the first hour |
| Sources, average rates, a lost baseline, ends that both call | The words claimed more than the figure | They say what was counted |
| A silence's command | It sorted hours by size, and left out the empty ones | It is `host` |

Comparing taps by row costs time, on two million rows of one scanner: nothing with one tap, about 15 ns a row on 135 if each link has one tap, and 120 ns if two taps see every link. Sorting only rows that are out of order, with `reduceat` for the rest, was no better: 213 and 227 ns in all.

What is left:

- The missed beacon was steady for 18 hours, and news takes 1.5 times what new links commonly reach. That was 15 hours here, presumably from ordinary browsing that is even by chance. Hourly counts can't tell the two apart well. The gaps between calls could, but no minutes are kept by link.
- For the same reason a sweep has no start, and its rate is an average over whole hours.
- A laptop that was on for some days is taken to be always on, and a steady game server may be idle by chance.
