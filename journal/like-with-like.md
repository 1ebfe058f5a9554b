# Stretches across midnight, and the sides of a diff

An analyst's trial found two answers that were wrong with status 0.

## `--from` and `--to`

`drill 2027-01-04 --from 2027-01-03T23:50 --to 2027-01-04T00:10` gave 600 of 1,200 packets, and so did `packets`. Only a stretch wholly outside the days was refused.

| Way | Why not, or why |
| --- | --- |
| Add the other day | It reads a day that nobody named. A Python `Day` and a console page are pinned to their versions, and `--version` names one day's |
| A note | An evidence file would still be short |
| Refuse an end that lies in no selected day | **Chosen.** One check serves the commands, Python and the console, and it names the range to select |

Days or hours that the selection leaves out between the two ends stay out, since the user named those.

## `diff --against`

`7d` ended yesterday, so `diff yesterday --against 7d --new` was always empty. With the right dates a day was set against a week's sum, and a steady link was the largest change.

- In `--against`, a bare `7d` ends before the first selected day.
- Sides that share an hour are refused, unless they are two versions of the same hours.
- The second side is scaled to the first one's number of hours, on the nodes, before anything is ranked. That covers `--hour 14 --against-hour 0-13`, which had the same fault.
  Refusing unequal sides would have lost "new since last week". Fractions would have changed the type of two JSON fields, so the mean is rounded, but never to 0, which means that a link was absent.

The console compares single days, and Python's `A - B` and `without` say what they add, so neither had this fault.

## What a test found

An independent tester tried some fifty stretches, with offsets and under other local zones, in the commands, Python and the console, and compared 13 diffs with sums of the packets.

- Fixed: in Python, a `datetime.time` in a named zone was read as UTC. `--from 23:50 --to 00:10` on one day was refused without saying to select both.
- Not changed: a day that hasn't ended counts as 24 hours. So at 13:17 `diff today --so-far --against 7d` shows a steady link as 4,786 against 8,640, as `--against yesterday` does. Anybody who asks that meets it.
  Scaling by the time gone would set a night against a whole day's mean, so `--hour 0-12` is the way to ask.
- Not changed: any character may stand between a date and its time, so `2027-01-04+02:00` is 02:00 UTC. Few would give an offset without a time.
