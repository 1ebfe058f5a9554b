# The thresholds of `hunt` in release 0.7.0

[The manual](../docs/hunting.md#hunt) says what each kind of finding means, and [hunt-history](hunt-history.md) how the rules were chosen. This is their full statement.
Release 0.10.0 [dropped the rule of 1.6 packets a peer, and most directions](hunt-claims.md).

An address is judged against its own history, and never against the day's total. A count *rises* if it is twice the highest that the same hours had on like days,
and tops that by three times their range. So a steady server needs twice its usual, and an erratic host four times.
The same hours are the hour and its two neighbours. Like days are Monday to Friday, or Saturday and Sunday, in UTC.
What a host with busy and idle hours does at another hour than usual is a habit, unless it is about twice its busiest hour, or large and with new peers.
A link is *new* if no earlier day has it.

| Kind | Is reported when | Least size | `value` |
| --- | --- | --- | --- |
| `scan` | A source's destinations rise, or the links of a /24 or /48 that shares a scan | 100 in an hour | Destinations |
| | Its new destinations with at most 5 packets rise. A scan of under 400 a day adds up over days | 50 | |
| | An inside host's new inside destinations rise | 8 | |
| `flood` | A destination's sources or packets rise, or its new sources with at most 5 packets | 100 or 2,000 in an hour; 400 new in a day | Sources, or packets |
| | A carpet: 16 hosts of a prefix share the rise, with 3 more sources each. `address` is the prefix | 2,000 packets in an hour | Packets |
| `transfer` | One link has most of a rise in packets, as in an upload, a burst or a scan of ports. `address` sent them to `peer` | 5,000 in an hour, or 2,000 for a steady host; 8,000 in a day | That host's packets |
| `beacon` | A new link has even counts of at most 3,600 an hour. They may vary by 30% over 6 hours, and twice that for each 6 more. `peer` is its destination, which has under 10 other callers. An outside one lies in a /24 or /48 that this host hadn't called. A host that begins such a link on most days has a habit | 6 hours | Packets an hour |
| `change` | Any other rise in the packets of a host, a /24 or a /48 | 2,000 in an hour; 8,000 in a day | Packets |
| | A subnet, or a host that is always on, falls to an eighth of its lowest | 50 an hour, and 1,000 in all | |
| `quiet-tap` | A tap sees under a quarter of its usual for that hour, or is absent. `address` is its name | 100 packets expected | Packets in those hours |
| `contact` | An address of `--watch` sent or got a packet | | Packets |

Then three steps make the list:

1. **One incident is one finding.** Replies, a flood's sources, and the hosts and subnets of a carpet get none of their own. An inside host's scans of the site and of the internet are judged apart, and each finding lists all the hours of its side.
   Several sources that raise a host's packets, none by half, are a flood though it answers with up to ten times as many. `why` then gives both counts, since an upload to several addresses at once looks the same. What goes on through midnight keeps its `id`,
   has its first day in `since`, and is news for three more days. In a range of days it is listed once, with its first day's figures and its highest `score`.
2. **What is common here is no news.** The earlier days are judged by the same rules. An event must have twice the score of the strongest of its class on an ordinary earlier day,
   where a class is a rule, a direction, and a kind of host. With `--home`, an outside address must have twice the score of any earlier day's. So of thousands of new scanners, only one that is far wider than usual is listed.
   This takes three earlier days. A few scans or floods of inside hosts every day don't become common, but a transfer that has its like on most days does.
3. **The list is ranked, and only then cut,** at 200 of each kind and address family. A note says when there were more.
   The nodes send the strongest 600 events of each class, or 20,000 if those don't fill the list.
   First come the hosts that did more than answer a watched address, then the rest by `score`, which is the orders of magnitude by which they top what is common. Last are those that only knock from outside.

**Without earlier days,** a note says so, and the day's own hours stand in. A count then rises at 8 times the lower quartile of its hours, or by the rule above over the upper quartile.
A subnet falls at an eighth of its median hour. A host also stands out with 1,000 peers in an hour, or 4,000 in the day, at under 1.6 packets each, with 100 other peers in each of 7 hours, or with 100 inside peers that get a few packets each.
A beacon must last all day, and be more even than chance would make it. Backups, pollers and an office's morning then look like incidents, so beacons and changes rank below the other kinds.
With earlier days, these rules find what `--all` adds, so it omits an even load that lasts all day.
Notes also say when `--home`, like days or some of their hours are lacking. In Python, these notes and that of a cut are warnings.

On a day that hasn't ended, nothing counts as absent from the newest hour, nor from the one before until 15 minutes after its end.
An earlier hour with a 32nd of its like hours' traffic counts as not captured. Earlier days are no baseline if all have under a quarter of the day's traffic.
A tap's usual for an hour is its median over the earlier days, without bursts of under four hours, and less is expected if the other taps are low too.
On a weekend it comes from the weekend before, so an idle tap is reported on its first. An absent tap is `recurring` from its second day, and is still listed.

## Following

If a whole hunt takes over 2 s, it runs in the background, and then rests nine times as long, or 15 minutes at most. Meanwhile each snapshot gets a *glance*, which reports floods, scans and quiet taps.
A glance compares the two hours that have most unread packets with one like day, and then judges those hours of the 20 strongest new suspects by all the rules. Weaker ones, and the other kinds, wait for the next whole hunt. Glances begin once the first whole hunt has ended.
