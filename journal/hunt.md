# What `hunt` looks at, and when it speaks

These were the rules up to release 0.6.0. [hunt-history.md](hunt-history.md) has those that replaced them.

## The problem

`hunt` has to find events of very different sizes in a power-law day, in a few seconds, and stay silent on a quiet one. It
has counts by hour and nothing else.

## Where the candidates come from

| Option | Cost | What it sees |
| --- | --- | --- |
| The top 100 of each hour's summary | No tile read | Only what outranks the ordinary hosts. On a day of 190 million cells, 122 of those had a fan-out above 65,000. |
| Every row of every hour, judged on the nodes | Both orientations of the hours, the day and one earlier day | Anything above a fixed floor |
| The same for all seven earlier days | About three times that (projected from the cells read) | Also an event that began yesterday and has no hourly contrast |

We chose the second. The first was not built: the degree histogram already showed that a scan of 10,000 addresses could not reach the day's top list. What the third
adds was reported the day before. Candidates are then looked up in the other earlier days, which is a few slices each.

The nodes and the client run the same predicates (`signals.Rules`). A row that a cut divides can't be judged on a node, so every scan also reports its
first and last row, and the client judges again after joining them.

## The rules, and what changed them

- **The baseline is the lower quartile of a row's hours.** With the median, an event of more than twelve hours is its own baseline.
- **Hours are not scaled by their total traffic.** That was the first plan, to cancel the day's swing. But a flood of the busiest server inflates its own hour's
  total, and so hides itself. A ratio of 8 is above the swing anyway. For taps, where the swing does matter, the median tap sets each hour's level for the same reason.
- **An all-day scanner that retries was missed at every size**, up to 10,000 destinations an hour, on a day with no earlier days. It has no hourly contrast, and three
  packets a peer is what ordinary hosts have. What gives it away is that its peers never recur: its day's fan-out equals the sum of its hours'. That needs the day's
  matrix in the pass even when there is no earlier day, and we pay for it. It is now found from 100 destinations an hour.
- **A trickle was called a flood.** The address that ten planted beacons called got 32,000 packets more than on earlier days, and fired as one. A flood now needs an hour at
  the least rate. That address's /24 still fires as a `change`, which is true, and the benchmark counts it against us.
- **A recurring event is ranked last, not dropped.** A scanner that comes every day at 14:00 is still a scanner.
- **Beacons.** "Present in every hour" is true of every busy link. The test is that the counts are steadier than Poisson arrivals would make them, with up to two hours
  forgiven at a price. The threshold is one over the cells in the smallest hour. A beacon of one packet an hour passes. One of two packets that varies by one can't be told from chance,
  and is missed.

## Result

`python -m bench.hunt`: five networks, days of 20 million packets, 50 planted events each. Each entry is the smallest size tried that was found in all five, and
every larger one was too.

| Event | Sizes tried | Without earlier days | With two |
| --- | --- | --- | --- |
| Scan in one hour, destinations | 30 to 10,000 | 100 | 100 |
| Scan all day, with one try or three, destinations an hour | 30 to 10,000 | 100 | 30 |
| Flood in one hour, sources | 30 to 10,000 | 100 | 100 |
| Flood from ten sources, packets | 1,000 to 100,000 | 3,000 | 3,000 |
| Exact beacon, packets an hour | 1 to 600 | 1 | 1 |
| Beacon off by up to 1, and absent twice | 2 to 600 | 12 | 12 |
| Subnet wakes at 18:00, packets an hour | 1,000 to 100,000 | 3,000 | 3,000 |
| Subnet stops at 20:00 | 1,000 to 100,000 | 3,000 | 1,000 |
| Subnet is new, all day | 1,000 to 100,000 | Never | 1,000 |

Quiet days gave no finding. Planted days with earlier days gave one other finding each, the `change` above. The subnets of the ten heavy flooding sources also fire, and are not counted, since they did change.

The generator's hosts keep steady rates all day. Real hosts have office hours and nightly jobs, so expect more findings on real traffic, which we have not tried.

## Events that last, and three that are spread out

The choice above was wrong about what the third option adds: "reported the day before" meant that a scan which went on was found once and never again.

| Option | Earlier days in the pass | What it sees |
| --- | --- | --- |
| The latest day | 1 | The first day of an event only |
| Every day | 7 | Everything. Not built: it reads about twice the cells of the next (projected) |
| The latest and the oldest (chosen) | 2 | Any change that began within the baseline and has lasted. It misses an event that both of those days had, and the days between didn't |

The median of the earlier days would have gone silent on an event's fifth day, so the rule now also fires on a step that has lasted.

- **A slow scan** is a source whose peers of today and of yesterday don't overlap. The nodes test that, and the client checks the week's union for those that pass.
  At first the 2,000 candidates with most peers were kept, and one flood's reflectors crowded out every scan of 100 a day. Those that were active on both days now go first.
- **A carpet** is judged before anything else, and takes its hosts, subnets and sources with it. Otherwise twelve reflectors are twelve scanners, and a /22 is 1,024 floods.
- **A reflection** at 1.5 packets a source stood exactly on the old limit of "under 1.5", which is now 1.6. On a busy host it hides among the usual packets, so a second rule looks only at sources.

All this made a hunt of a folder with six earlier days slower: 3.1 to 3.5 s against 0.4.0's 1.9 to 2.3, in alternating runs on a loaded machine.
Most of the survey's time went to looking up every prefix with a cell above a hundredth of the least size. Sampling at each step of the running
packet total finds the same prefixes, and brought it to 2.1 to 3.2 s against 1.9 to 2.2. The benchmark's findings were the same before and after.

`--follow` runs this same hunt on each new snapshot. A hunt of only the new cells would be cheaper, but every rule compares with other hours.

## Half of the earlier days

The latest and the oldest day missed an event that both had and most days between didn't, though the rule speaks of most days. Surveying every day would mend that, but half is enough,
since every majority includes one of any half. The pass has the oldest day and the latest ones: four of seven. See [J12](bugs/J12.md).

## A smaller day of the query benchmark

`python -m bench.queries DIR --cells 4e7 --nodes 4 --clients 4` failed its check that `hunt` finds only the scanner, at `546a8e5`. The scanner came first, and was followed by floods on ordinary hosts
with about 2,000 sources an hour and just under two packets from each. That is the rule for a flood's shape, and that day's links have 1.6 packets before any recur.
The benchmark's day was made for 200 million cells. Release 0.4.0 found only the scanner on the same day, so raising the limit from 1.5 to 2 was the cause.
The limit is now 1.6. That day then gives only the scanner, and `bench.hunt` finds the same events as with 2.

## A whole network that rises

A day whose last hour had ten times the traffic gave 50 carpets, and each had its own pass over the sources that it might explain. `hunt` took over 30 s there on 24 separate machines.
Carpets of the same hours are now looked up as one, so a source is also explained if it sends most of its packets to several of them together. On a folder with such a day of 44 million packets `hunt` then took 4.5 s, against 6.2 under a profiler before, and dropped 8 of 942 findings.
Such a day still gives hundreds of findings, since hours are compared with hours and not with the network's own growth.
