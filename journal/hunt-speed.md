# `hunt` on a full day and its week

## The problem

The target is 5 s for 2 billion cells and seven earlier days, on about 950 one-core nodes. A core needed about 8 CPU-seconds for its share of that, before any network, and `--follow` repeated it for every snapshot.
On 219 real nodes, a quarter of a day took 25 s with no earlier day at all.

## The roofline

A node's share is 2 million cells a day (`python -m bench.hunt_share`). With both orientations, the hours and eight days, that is 81 million stored cells in 304 MB. Decoding them takes 0.4 to 0.7 s, the *floor*.
Each day's tiles lie on other nodes, so seven eighths of the bytes also cross the network. At 50 million cells a core the floor alone is about 12 s (projected), so no pass over the week can serve a 30 s alert there.

## Options

| Option | Verdict |
| --- | --- |
| A kept profile of each version: its rows' hours, and its links | Not built. "New" means that no other day has the link, so the profile needs every link. That is 34 million cells, against 47 million for all the hours. It would save under a third of the reading, and nothing for a first hunt unless each publication made one |
| Each day's holder tabulates its own hours | Not built. The same links must still meet, and it adds two round trips to a scan |
| Read earlier hours only for the day's suspects | Only for a glance. What is common comes from judging every row of the earlier days. And the campus has an event for every 2,700 cells, so nearly every block has a suspect |
| Hunt after each publication, and keep the answer | Not built, since the answer depends on the analyst's `--home`. Nodes do remember their answers, so a repeat took 0.45 s against 2.75, and a follower or a timer warms them |
| **A cheaper pass, with nothing stored** | Chosen |

## The pass

CPU-seconds of one process, on a shared machine at a load of 40 to 90. They vary by a third, and each row has two or three runs, but the first has one.

| Step, each on top of the last | Backbone, 2.0 million cells |
| --- | --- |
| At the start, with the two sides of a scan | 7.8 |
| One native walk adds up all wanted rows of a layer, in place of searches and `reduceat` | 4.3 to 4.8 |
| Long rows go 17 cells at a time, new links are counted without a branch, and rules copy fewer rows | 4.2 to 4.8, though 4.5 against 5.5 under a profiler |
| Beacons are sought among fewer links | 3.3 to 4.5 |
| Only hours are read, and a day is their sum | 2.7 to 4.2 |
| Scans hold 6 million cells in place of 10, and the walk gives up the interpreter's lock | 2.4 to 3.4 |

Before the last two steps, 20 offices (1.3 million cells) had gone from 8.2 to 3.8, and the campus of 3,000 (0.9 million) from 6.5 to 3.3. Two-way traffic costs more for each cell, since each event is made in Python.
A backbone of 11 million cells takes 17 to 19 s, with a floor of 2.5. That projects to 80 s at 50 million.

**With the network, the same share took 6.4 to 9.5 CPU-seconds** on 12 nodes that shared three cores. So a first hunt of a full day and its week is projected at 8 to 12 s, and misses the target. It was not run at that size.
Placing the same keys of successive days on the same nodes would remove most of the difference.

Wrong guesses: batched reads and reading only the hours were each expected to halve the cluster's CPU. Together they took it from 10 to 12 s to those figures.
The walks gain little from fewer instructions, probably since each level of prefixes reads its layer from memory again.

## The reader's work

The 25 s, and 17 s after the first steps, were not the pass. That day's last hour had several times the traffic of the others, so thousands of addresses rose. The nodes' traces split the 17 s into three phases:

| Seconds | Likely cause | Now |
| --- | --- | --- |
| 7, of which 3 on few nodes | The survey ran in waves of 64 scans and more, since an answer was allowed 512 kB | Answers are compressed, from 90 kB to under 10 on the backbone and from 200 to 50 on the campus. A wave has 512 |
| 5 | A question for each carpet and each transfer, all through one root | 32 of one period share a question. On the campus, round trips in turn fell from 19 to 11, partly by asking more at once |
| 4.5 | The findings' services were a roll-up, which sorts a scanner's every link, and starts with a wave of four | A reduction of its own, in one wave |

Up to 20,000 events of each class used to reach the reader. Now an event that 40 of its class top on every like day is known not to be news, and 200 such are kept.
Of the others, 600 come first. Only if they were cut and the list isn't full, as when a carpet explains its thousand hosts, is the survey run again for 20,000. That doubles the time of such a day.
The price is that the note about what recurs gives lower bounds. On the campus one transfer's score moved from 1.51 to 1.65, and the findings were the same.

## Following

| Option | Verdict |
| --- | --- |
| The newest hour's stored top lists | Free, but a sweep of 500 hosts never reaches them on a backbone |
| The new receipts' leaves | A scan that crosses its threshold slowly needs the hour's sum anyway |
| **The grown hours against one like day, and then the suspects' rows in full** | Chosen. Both steps are the ordinary survey, so there is no second set of rules |

A glance at a whole hour takes 0.03 to 0.05 s at 2 million cells and 0.19 s at 11 million, a hundredth of a hunt. On the two-way sites it takes a tenth, 0.3 to 0.4 s.

`python -m bench.hunt_alerts DIR --nodes 1 --packets 1e6 --background 3e7` put twice a full day's share, and its week, on one core that also ran the follower. Eight alerts came after 5.3 to 15.1 s.
One that was sent as the follower started took 27.7 s, since glances need a whole hunt first.

Not tried: 50 million cells a core under live load. A whole hunt of the filling day may there outlast `keep_snapshots_s`, and fail. Glances then go by yesterday's hunt, and the other kinds wait for the publication.

## Fresh seeds

Nothing was changed after these runs, and their misses were not looked into. `bench.hunt` printed the same before and after this work (two steady seeds of 4e6 packets, three of one office, three of the campus of 200).
On that campus 87 of 99 incidents are in the first ten and the rest come later, but each of its days has eleven.

| `bench.hunt_networks` | Incidents in the first ten | Large uploads | Findings on a quiet day (most) |
| --- | --- | --- | --- |
| Company, seeds 41 to 43 | 48 of 49. It lacks a beacon | 6 of 6 | 1.0 (3) |
| Seed 41, with `--background 5e6` | 17 of 17 | 2 of 2 | 0.6 (1) |
| College, seeds 41 to 43 | 42 of 42 | 5 of 5 | 3.0 (13), as before this work |
| Seed 41, with `--background 5e6` | 14 of 14 | 2 of 2 | 4.8 (11), the same as without the background |

So the company misses the target of every incident by one, and the college misses that of two findings.
