# Weighing a round's work

**Problem.** At 1,000 machines a close took 3.9 s to rewrite its tiles, while the median node spent about 1 s of CPU on the whole close. From 275 machines to 1,000 the round
didn't shorten at all. We had guessed at slow holders, and meant to build layers (tile-copies.md).

Tracing every task on 21 separate machines (`experiments.traced`) showed something else: for the same number of cells, an IPv6 task took about 3.5 times the CPU and 5 times the bytes.
IPv6 keys lie together, and bands were cut by cells. With one band, as up to 32 machines, the scheduler spreads those tasks over everyone, so no small run could show it.
With 32 bands, a few teams get nothing but IPv6, and a round is as slow as its slowest band.

| Option | For and against |
| --- | --- |
| Weigh by cells | What we had |
| Weigh by stored bytes | Exact for old tiles, but a scanner's cells take a byte each and still cost their CPU, and a leaf's samples would each need a size |
| Let idle teams take over tasks | The old tile would cross the network three times, and every lead would need every worker as a peer |
| **Weigh by the words of the keys**: one for IPv4, four for IPv6 | Known from a key's first byte, so no format changes. A leaf just samples IPv6 four times as densely |

`python -m experiments.band_balance` runs the real planner, scheduler and tasks on a billion packets, scaled to 1,000 machines in 32 bands, by cells and by words. One run each.
The figures are the busiest band over the mean:

| | The whole day | Close 1 | Close 2 | Close 3 |
| --- | --- | --- | --- | --- |
| CPU, by cells | 2.32 | 2.09 | 2.01 | 2.16 |
| CPU, by words | 1.43 | 1.41 | 1.54 | 1.45 |
| Bytes written, by cells | 3.93 | 4.21 | 4.21 | 4.21 |
| Bytes written, by words | 1.31 | 1.38 | 1.37 | 1.39 |
| Share of tiles that moved, by cells | | 0.46 | 0.08 | 0.07 |
| Share of tiles that moved, by words | | 0.37 | 0.07 | 0.06 |

Scaled to 320 machines, the bytes went from 1.8 to 1.3: the fewer the bands, the more IPv4 each has to dilute it. bottlenecks.md has the comparison on separate machines.

**Left alone.** The first close after a round of the whole day moves a third of the tiles. That round cuts by leaves, whose cells mostly repeat, and the next by tiles.

## With additions

One more run, at `546a8e5`. The figures are again the busiest band over the mean:

| | The whole day | Close 1 | Close 2 | Close 3 |
| --- | --- | --- | --- | --- |
| CPU, by cells | 1.81 | 1.66 | 2.10 | 1.65 |
| CPU, by words | 1.36 | 1.44 | 1.44 | 1.38 |
| Bytes written, by cells | 3.94 | 4.75 | 4.01 | 3.97 |
| Bytes written, by words | 1.31 | 3.01 | 3.66 | 1.35 |
| Share of tiles whose base lies outside their team, by words | | 0.35 | 0.34 | 0.34 |

The CPU is as even as before, and the bytes are not. A close no longer rewrites a tile, so one that changes team leaves its base behind, and the last row stays at a third.

## Bands that stay

The cause of that third was that a close cut its bands again whenever they were uneven, though kept tiles stay with their holders. Those then fetched from a strange team, and the tiles across the new edges were written again.
Now only a round that merges may move the edges, and it moves the tiles too, within its budget. Tiles count by their stored bytes there, because a close's new cells fall much as those do, and a scanner's row has few.
Each worker has three tiles or more, so that one too many matters less.

The experiment now adds the day in four background rounds. One run, on a machine so busy that the CPU figures are rough:

| | The day's last round | Close 1 | Close 2 | Close 3 |
| --- | --- | --- | --- | --- |
| CPU, by cells | 2.15 | 1.68 | 1.80 | 1.57 |
| CPU, by words | 2.09 | 1.48 | 1.36 | 1.41 |
| Bytes written, by cells | 3.77 | 4.80 | 4.80 | 4.76 |
| Bytes written, by words | 1.34 | 1.69 | 1.71 | 1.69 |
| Share of tiles outside their team, by words | 0.01 | 0.00 | 0.00 | 0.00 |

The bytes stay above the 1.4 of rewriting every tile. A close's bytes now follow its new cells, and the bands of an old scanner's row get none.
