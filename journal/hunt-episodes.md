# Several incidents of one address in a day

## The problem

An event was one rule for one address and day, and an address kept one event. So a small flood hid a larger one ([R406](bugs/R406.md)),
a download hid an upload ([R410](bugs/R410.md)), and two scans were one finding ([J307](bugs/J307.md)).

## The decision

The hourly rules cut their hours at each pause of three, and set a host's hours of transfers apart from its others.
An event joins a more telling one only if its peak lies in that one's hours. A rule about a whole day's new peers is applied again to the hours outside the bursts ([R423](bugs/R423.md)). Carpets go by their hours too ([R421](bugs/R421.md)).
A smaller burst of the same kind within two hours of a larger one is part of it.

| Option | Result |
| --- | --- |
| Only split events that share no hour | Two floods under one rule are one event, and stay so. Not built |
| Let no whole-day event explain over 100 packets for each of its peers | Wrong guess: a file copied to 20 neighbours was listed twice, in 4 of the offices' 96 incidents. It now holds only for floods |
| Put the first hour into the id | A late file would change it, and an upgrade would repeat every finding. Not built |
| Number an address's incidents by time | The first keeps its id. A late file can renumber them, so a follower also stores their hours, and goes by those |
| Give what passes midnight the id of its first day's first incident | Built first. It took another incident's id ([R428](bugs/R428.md)), and a follower dropped that one ([R422](bugs/R422.md)) |
| Give the plain id to the incident that reaches midnight | The morning's id would change at 23:00. Not built |
| Count the first day's incidents among the survey's earlier events | Those are judged against the hunted day too, and only 40 of a class are kept. Not built |

What goes on past midnight has its addresses hunted on its first day too, and takes the id of the last incident there.

## What it costs

| Network | Findings on a quiet day, before and after | Incidents in the first ten |
| --- | --- | --- |
| 1 office, seeds 40 and 41 | 0.07, 0.07 | 48, 48 of 48 |
| 4 offices, the same seeds | 0.43, 0.43 | 48, 48 of 48 |
| Campus of 200, seeds 40 to 45 | 1.60, 1.62 | 174, 173 of 198. Both miss three |
| Company, seed 1 | 2.4, 2.4 | 18, 18 of 19 |
| College, seed 1 | 2.4, 2.4 | 13, 13 of 14 |

After R421 to R428 were fixed, the campus's seeds 40 to 42 gave what they did just before: 1.48 findings on a quiet day, and 87 of 99 incidents in the first ten. So did 2 offices: 0.24, and 72 of 72.
The benchmarks' other sizes and seeds, and the speed of a hunt, were not measured again.

## Only in the hours that they share

A third wave came: [R503](bugs/R503.md) to [R506](bugs/R506.md). Each earlier fix had repaired one comparison, but the fault was in the events. One about a whole day had every hour in which its address was active, so every comparison found a shared hour.

Now an event gets its own hours before any two are compared. `apart` in `events.py` is the rule for cutting: a stretch that stands out alone is an incident, and the other hours may add up to one more.
A stretch stands out if the day would, had its other hours been ordinary. That serves new peers, packets that add up, and silences. `Event.is_during` is the rule for joining and explaining.
The survey counts new peers only by the day, so `stretches.py` asks once more for the rows that stood out. The nodes answer with the number of new links for each set of hours, which gives the exact peers of any stretch. It replaces `remainders.py`.

| Option | Result |
| --- | --- |
| Count the remainders before replies are dropped | It mends R504 alone, and two small scans stay one. Not built |
| Count new peers by the hour in the survey | Every row of every day would pay, and hourly counts don't add up to distinct peers. Not built |
| Judge a stretch by its own peers against a whole earlier day's | Built first. With 24 ordinary new peers a day, a scan of 70 was found alone and lost beside another incident |
| Let bursts that are too small for a day's rule add up | Built first. Two bursts of 3,000 became one event of 6,000, which made a flood look like its reply |

`tests/analysis/test_hunt_pairs.py` draws pairs of incidents of one host or subnet, for three routines and with 0, 1 or 3 earlier days. `HUNT_PAIRS` sets how many.
The first build differed from the single incidents in 7 of 600 pairs. The second lost or changed no finding in 1,200 others. In four of those, traffic that was too small for a finding by itself added up with the other incident, which the test allows.

The same pass found that an upload hid an earlier beacon on its link, and that a slow upload was reported at 1,900 packets an hour but not at 3,000. Both are fixed.

It costs up to two more questions for each section and length of prefix, which read the rows that stood out on all the days, in a glance too. That time was not measured.

| Network, seeds 40 to 42 | Findings on a quiet day: before, with stretches, and with the fixes of beacons, slow uploads and lopsided floods | Incidents in the first ten |
| --- | --- | --- |
| 2 offices | 0.24, 0.24, 0.24 | 72, 72, 72 of 72 |
| Campus of 200 | 1.48, 1.48, 1.52 | 87, 87, 86 of 99. Each misses one |

With R521, R522, R524, R525 and R529 fixed, the campus gave the same again: 1.52 findings on a quiet day, and 86 of 99 incidents. The offices were not measured again.

## Replies have their own hours

An event that spans a scan and the replies to a flood was still dropped whole ([R523](bugs/R523.md)). So each hourly event that may be news carries the figures of all its hours, and `replies.py` takes out those in which the address only answered.
It goes by the counts of both directions in each hour, and not by which of them stood out, since their least sizes differ.
The same wave had one more cause: an even link was a beacon whatever had made it ([R529](bugs/R529.md), [R603](bugs/R603.md)). Now any flood or scan explains a crowd of them.

| Network, with the benchmarks' seeds | Findings on a quiet day, before and after | Without `--home` | Incidents in the first ten |
| --- | --- | --- | --- |
| 1 office | 0.14, 0.14 | 0.14, 0.14 | 144, 144 |
| 4 offices | 0.43, 0.43 | 0.43, 0.43 | 48, 48 |
| Campus of 200 | 1.64, 1.64 | 2.40, 2.40 | 172, 172 |
| Campus of 600 | 1.76, 1.76 | 2.19, 2.19 | 174, 174 |
| Company | 1.7, 1.7 | 4.3, 4.3 | 47, 47 |

The 16 offices were measured only before these fixes, and the college not at all. Without `--home`, the company had once been measured at 1.5. Its seed 3 has a day of 24 findings, whose cause wasn't looked for.
