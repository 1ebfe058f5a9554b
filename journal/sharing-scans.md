# Sharing a question's scans among its holders

**The problem.** On 219 one-core nodes with 1.15 billion cells, `stats` of one service's bytes took 13 to 22 s, `stats` and `seen` of 5,000 addresses 3.7 to 7.7 and 2.1 to 5.2 s, and the scanner's `host` 2.7 to 4.4 s.
That was several times their scans' CPU divided by the nodes. In the service's 13 s, one request took 11 s while most nodes had no work.

**The decision.** A tile's three holders take jobs as they have room, and merge their own results. The decoder sifts rows by service, tap and hour. `top` by bytes still scans the day.

## How we knew

`bench.fleet_day` builds a day of 60 million packets with the real planner for 214 or 2,000 workers, and tiles that are 150 times smaller. So it has the tiles, bands and owners of the large day.
`bench.fleet_questions` runs the real reader, root, leads and scans on it, and books each one's CPU on its machine's calendar. It adds what the cells would cost at full size, on machines that are 1.7 to 3.4 times slower than ours.

**All seconds in the next two tables are thus projections,** from single runs on a busy machine, which differ by up to a quarter. They leave out the command's start, of about 0.4 s.
The model runs one lead after another, so an early lead can't adapt to a later one, and it repeats no late job. Both lengthen its tails. Its scanner is also larger than that of the real run.

| Cause | Measured in the model, before |
| --- | --- |
| One orientation of the table lies in 5 of 16 bands, and each holder had a fixed share | The busiest node had 4.5 times the mean |
| Tiles are placed by bytes, and a scanner's have few | The busiest node had 15 times the mean in its `host` |
| A lead merged a summary for each of its 1,300 tiles, and a relay led two or three bands | 2.4 s of the busiest lead's core |
| An answer that may be large is asked for in growing waves, at the root and again at each lead. A list was read twice in turn, and again for the other orientation | Up to eight waves in turn, and 3.0 s where the busiest node had 1.4 |
| A service's scan decoded whole rows, and picked among them with arrays | 60 ns a row |

Fetching was a small part, with a sixth to a third of the slices. The reader had 0.3 s at most.

## What each change gained

Each row is on top of the last, at 214 workers. The first already has the sieve.

| Seconds | `top` by bytes | `stats` of 5,000 | `seen` of 5,000 | The scanner's `host` |
| --- | ---: | ---: | ---: | ---: |
| Before | 8.4 | 3.0 | 3.2 | 7.1 to 12 |
| Holders take jobs as they have room, and merge their neighbours | 4.3 | 3.0 | 3.7 | 9.6 |
| Jobs of at least a million cells; a team's bands have different leads; other nodes help with tiles of under 3 bytes a cell; a list's readings run side by side and are shared | 4.3 | 2.6 | 2.1 | 5.6 |
| Single hosts' rows go in one wave; totals are added without links | | 1.3 | | 3.1 |
| One short list in place of a whole summary | 3.7 | | | |
| **The same day on 2,000 workers** | 1.3 | 0.5 | 0.7 | 1.2 |

`stats` of one service went from 14.3 to 10.3 s, both with the sieve, though the first had copies on random nodes. It takes 2.4 on 2,000 workers. There the list first took 1.8 s, since the reader took so few cells that it chose a scan of the whole day.

These are real CPU-seconds of one process, for 17 million rows:

| Question | Before | After | The change |
| --- | ---: | ---: | --- |
| `stats` of one service | 3.1 | 1.7, and then 1.3 | The sieve in the decoder, and then totals without lists |
| `top` of one tap; of one hour's bytes | 0.91; 0.90 | 0.57; 0.57 | The sieve |
| The scanner's `host` | 0.21 | 0.14 | Totals by hour |
| `hunt` | 4.8 | 3.8 | A tile's layers are added in one call, and never copied |

Through the command, `bench.columns --packets 6e7 --seed 31` gave these best and worst seconds of three, on three cores. A folder's reader now also scans while its workers start.

| Question | 0.9.0 | Now |
| --- | --- | --- |
| `top --by src-bytes` | 0.32 to 0.35 | 0.85 to 0.97 |
| `top --by link-bytes --hour 14` | 0.35 to 0.38 | 1.03 to 1.13 |
| `top --by fan-out --service udp/53` | 0.97 to 1.03 | 0.96 to 1.02 |
| `top --by fan-out --tap tap01` | 0.79 to 0.86 | 1.12 to 1.16 |
| `stats --tap tap01 --each hour` | 0.84 to 0.94 | 2.07 to 2.12 |
| `host VICTIM` | 0.46 to 0.52 | 0.59 to 0.61 |

A list's scans are each narrow, so they used to wait for no upload or round, however many there were. They now give way as wide ones do. A close beside 30 analysts can't be timed on a few cores that the analysts share, and `bench.day` has `close:equal:heavy` for separate machines.

With counts a thousand times larger, the survey that is now used takes 3.5 to 4.6 times its CPU, where the last one took 90 times.

## What failed

| Attempt | Result |
| --- | --- |
| Any node may fetch any tile | `top` took 4.7 s against 4.3, and half as much CPU again. A byte costs about 11 ns to move, so moving a row costs what scanning it does |
| Jobs of half a million cells | `seen` made 3,100 calls against 1,300, and got slower |
| A holder that lacks an addition counts as good as one that has all | No gain |
| One job at a time for each core | 0 to 10% in the model, which is within its noise. A real core would idle between jobs |
| Placing a key range's hours on the same nodes | Not tried. `hunt` now reads one table and no hours, and `seen` scans each hour where it lies |

## What stands in the way

- **`top` by bytes is still slower than in 0.9.0,** which stored its list. A scan of 2.6 billion rows at 22 ns is 0.9 s of the mean node. Only a stored list can end that, and a tile of the table gains rows without being read.
  If each tile's entry had its total of bytes, a ranking could pass over the tiles whose total is below its last entry, which on a large day would be most. That needs the rounds to keep one more sum.
- **`stats` of a service reads the table three times:** by source, by destination, and for the bytes. The mean node has 2.9 s of that. The third reading could share the first, if the decoder gave two columns.
- **The scanner's `host`** reads its row in the day, in the hours and in the table, and its dozen holders must send it all. Stored sums for each heavy row and hour would end that.
