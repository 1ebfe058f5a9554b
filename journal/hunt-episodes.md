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
