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
