# Thinning a table's quiet minutes

**The problem.** A piece can't know which destinations are busy in the whole day, so [the table](format-7.md) has every destination's minutes. On a generated backbone those take a sixth of a day's room, which is kept for good.

The options below were weighed by reasoning, and only the chosen ones were built.

## How

| Option | Where it fails |
| --- | --- |
| An ordinary round from nothing, with the old tiles as its leaves | It writes all the rows again, and an archive would hold them twice |
| Look each destination up in the links | Every task reads a second matrix, whose tiles are cut elsewhere |
| **Write only the tiles of sections 15 and 16 again, and add up a destination's minutes as they stream past** | Chosen. A task also reads its neighbours' cells of its first and last destination. It holds back under 10,000 cells, since by then the destination is busy |

A task fingerprints the cells that it drops, by tap, and the codec fingerprints those that it keeps. The coordinator requires the two to add up to the old table's totals.

## When

| Option | Where it fails |
| --- | --- |
| Whenever a day's captures have gone | `delete --captures` would delete more than it says. On full disks, it would need room just when there is none. And the first reading of the new tiles would come after their captures had gone |
| **Once `keep_captures_s` has passed, and the captures wait for the first try** | Chosen. The audit that lets captures go then reads the thinned table. A failure holds them no longer, and is tried again at growing intervals |

A day of under 10,000 packets is left alone. Thinning 300 such days of stray times, one after another, held their captures for minutes to gain a few kilobytes each.
A day that came back from an archive stays as it came. Otherwise the archive would gain a second copy of all its blobs.

## The swap

The version keeps its number, since its packets are the same. The old table stays behind as a replaced snapshot without a number. So readers who are on it get `keep_snapshots_s`, and its blobs go only once an audit has found the new ones with all their copies.

## Measured

On six local nodes, `generate --packets 2e7 --taps 4` has 2,977,163 cells. Its table's tiles fell from 73.2 to 55.2 MB, and so the day from 47.8 to 41.8 bytes a cell. Before, every field equalled the generator's own count. After, just the quiet minutes had gone, and `verify` passed.

## What is left

- A late file adds its own quiet minutes, and they are not thinned again.
- An addition's blob that rows share with minutes stays whole.
- A `build` folder is never thinned, and an archive keeps the fuller table's blobs.
- Its time for a full day is unknown.

## Changed tests

| Test | Change |
| --- | --- |
| The simulation's judge | In a thinned table, a quiet destination's minute may be missing or short. Rows, the taps' minutes and the busy destinations' must be exact, as before. `tests/simulation/test_thinning.py` requires that just the quiet ones have gone |
