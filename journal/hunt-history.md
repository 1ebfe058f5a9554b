# Judging an address by its own history

## The problem

The [first rules](hunt.md) were tuned on a generator without replies, working hours or pollers. On two-way traffic they had four faults:

- The least size was a share of the day's traffic, so 1.25 million packets an hour on a full day.
- Lists were cut by size before history was read, so known pollers pushed a new beacon out.
- Days were compared by their totals, so a first flood on a Saturday was "as on earlier days".
- A flood's victim was also a scanner, by its replies.

On a lifelike site of two offices, 0.6.0 lists 54 findings on a quiet day, and has 4 of 8 incidents in its first ten. The new rules list none, and have all 8 (`experiments.hunt_rules`).

## The design

One pass reads every hour of every day, in both orientations. Beside the tiles, each address that could reach some rule's least size gets a table of its counts by day and hour,
and of its links that no other day has. Every measure is a sum or a maximum, so a row that a cut divides is merged by the reader, which applies the same rules.
A scan holds 10 million cells at most, and one table of 20 MB at a time. It answers with at most 20,000 events of a class for the day, and 200 for each earlier one. What recurs is a class apart, so no cut can trade the new for the old.

| Option | For | Against |
| --- | --- | --- |
| Hours of the day, totals of half the earlier days, then look-ups (0.6.0) | A quarter of the time | Candidates must be cut before their hours are known, which is the second fault |
| Every hour of every day (chosen) | One stage, and the earlier days can be judged too | 15 to 18 s against 3.3 to 4.1 s, for days of 1e8 packets on three busy cores |
| A stored profile for each day | Reads one day | A new stored format. Not built. It seemed the way to a full day in seconds, but see [hunt-speed.md](hunt-speed.md) |

Of 37 CPU-seconds under a profiler, reading and adding the tiles took 10, the tables 14, the beacons 6 and the days' union 4. The rules themselves took about 2.
Bytes would be two more members of `Measure`, and one more rule name for `rises`.

## Own history is not enough

With hundreds of erratic people, somebody beats their week's record by four times every day, and a new scanner has no history at all. No fixed threshold suits both an office and a campus.
So each earlier day is judged against the others by the same rules, and the day's event must have twice the score of an ordinary day's strongest in its class.
If days are alike and sizes have a tail of exponent a, that lets through about 0.7 / 2^a events a day for each noisy class, whatever the network's size. Few classes are therefore better than many.
The price is that a kind of transfer that happens on most days hides a smaller one. For scans and floods of inside hosts it takes four a day to raise the bar, since three may all be incidents.

## What was tried

Findings on a quiet day, as a mean of one seed's week. The campus (`tests/analysis/campus.py`) was written to be worse than the offices, with lognormal downloads, calls and scanners of every size.

| Step | Offices | Campus |
| --- | --- | --- |
| First version | 5.0 | 8.0 |
| A transfer is one event for its link, and not one for each end and direction. Only what goes on unbroken is news on its second day. A caller of a well-known address is no beacon | 0.4 | 3.7 |
| A transfer's replies are looked up. Only an always-on host can fall silent | 0.3 | 2.6 |
| No larger least size for a transfer, and slow scans add up over six days for any host (both taken back) | 1.0 | 5.0 |

Wrong guesses:

- "What began up to three days ago is still news" listed everybody who came back from a holiday: their pollers were beacons, and their browsing a slow scan.
- A prefix was dropped when one host had half of its rise. A flood of one server then hid a carpet on its subnet at another hour. Now a prefix is judged without its busiest host.
- A carpet on a busy office doesn't double its packets. It does multiply its links.
- A carpet explained every source that sent it most of its packets, so also an inside host that swept that subnet.
- A carpet was named by all the hosts of its /16 whose sources had doubled, which made a /22 a /17.
- A slow scan was "new peers with few packets on average". A workstation's browsing lifted the average, so the light links are now counted by themselves.

The figures in [benchmarks.md](../docs/benchmarks.md#what-hunt-finds) come from other seeds than the rules were written on, though those seeds then showed two faults in naming carpets, and only the smallest site was run again after the last fix. Both networks were seen while writing them, so neither is a blind test.

## Checks that changed

- The script for the floor scaled a constant that is gone. Its copy scales the background to 60 billion packets, and needs the same four findings as on the small day. So does `test_the_least_size_is_the_same_on_a_day_of_60_billion_packets`.
- [R15](bugs/R15.md)'s script expects a `change` of the subnet from which one host sends 60,000 packets on one link. That is now a `transfer`, which names both hosts.
  `test_a_small_scan_does_not_hide_a_transfer_from_its_subnet` requires exactly that and the scan. The script's second case holds as it was.
- [J12](bugs/J12.md) asked that an event be new if most earlier days lack it. Now any earlier day makes it recurring, or a weekly job would be news every week. All days are read, so none can be overlooked.
- A scan that every day of the baseline has is `recurring`, and its `value` is the day's.

## What a test found

A tester who hadn't read the code wrote a small two-way site of 60 workstations, with IPv6, and planted incidents that overlap. All eight of a lifelike day on a new seed were found, and `--follow` lost and repeated nothing through a failing webhook, a kill and midnight.
These were mended, each with a test in `tests/analysis/test_hunt_overlaps.py`. `bench.hunt` printed the same before and after (three seeds of one office, six of the campus of 200, one steady).

| Fault | Rule now |
| --- | --- |
| Each /24 that answered a sweep was a `scan`. Four answered sweeps gave 16 such findings, and those that answered an outside scanner were outbound and outranked it. The tests' targets had been too sparse to fill a subnet | A shared scan is dropped if half of its links go to single scanners |
| A flood hid any upload by its victim, up to four times its own packets | A flood of many sources explains a reply of at most 100 times what they average |
| A subnet's rise in packets hid an inside sweep by one of its hosts | Only a shared scan explains a host's inside scan |
| A watched address that over ten hosts called was inbound, and ranked last. A host that only got its packets was left out | One test of who called, for any number of peers. Every link of an address with few peers is listed |
| "At most 4 on earlier days" held only for that time of like days. A subnet's `baseline` added its busiest host's lowest day, and so was about half of an ordinary hour | The words name what was compared, and a subnet's figures leave that host out |
| Python, and `--follow` for earlier days, didn't say what was lacking. Nothing said that no day was like, though a first working day after a weekend gave 84 findings | `on_lack` tells every reader |
| In a range, an incident ranked by its first day's part | It has its highest score |
| A host that scanned the internet at 03:00 and its neighbours at 18:00 got one finding, which showed one of the two | The rules about peers judge each side of an inside host by itself, and `--known` takes a direction. Splitting by runs of hours was not built: a scanner that pauses would be many findings, with ids that change as files arrive |
| Ten sources whose victim answered with twice their packets were ten transfers from the victim | A rise in what a host gets, of which no link has half, is a flood unless it sends over ten times as much. An even upload to several addresses has the same counts, so `why` gives both directions |

Not mended:

- Two hosts that upload to one new address in one hour are an outbound `flood` of it. A host's smaller upload in the hour of a larger one may be listed only once `--known` has dismissed that. Occasional.
- A transfer's `hours` are all those in which its host rose, so they may include another incident's. Seen once in eight incidents.
- A scan of ports that is answered in full may name the server as `address`, and the scanner as `peer`. Likely.
- Scans of 2,000 by a host that is not its subnet's busiest can also be that subnet's `change`. Occasional.
- A watched scanner with over ten peers ranks last even if one of them talks back at some length, and that host isn't named. Rare.
- A `--known` file whose heading has the columns in another order is refused as if `kind` were a kind. The message gives the right order.

The tester also checked the tests that changed with the rules. None is a fault test.

| Change | Verdict |
| --- | --- |
| [R15](bugs/R15.md)'s script gives way to `test_a_small_scan_does_not_hide_a_transfer_from_its_subnet` and the test after it | As strict. The first demands the exact list, with the sender. The second is unchanged. On the script's own input, `hunt` gives just the transfer, both scans and the silence |
| [J12](bugs/J12.md)'s event lasts three hours in place of all day | Looser, since the input changed too. On the old input nothing is listed, even with `--all`. That follows the documented rules, and a test now holds that input to them |
| A scan of all the days is `recurring`, with one day's value; a lasting transfer is no longer listed after a week | The documented rules. Such a scan now needs `--all` |
| The lasting scan has 360 destinations a day in place of 1,440 | Another input, as only a scan of under 400 a day stays news. It also demands the `id` and `since` |
| `transfer` or `beacon` for one link, a carpet's peak hour, real weekdays, the console's button | The documented rules, as strict |
| The test of the survey's sampling is deleted | Fair. The sampling is gone |
