# One call for each owner, and only the tiles that gain

## The problem

On 445 machines a round had about 5,800 tasks, whether it added 208 million packets or 80,000. Every tile was asked for its summary, since a band's top lists were joined from those of all its tiles.
Every owner also fetched a sliver from every other node of its team. With the [index](../docs/formats.md#indexes), a worker's share of a full close is 30 ms of CPU, so calls and waits are most of what is left.

## The design

- **The lead keeps the band's top lists, and an outline of each tile.** Values only grow, so a new list lies within the old one and the tiles that changed. Workers leave out what is below the old list's last value. That floor passes on when bands are cut again.
- **In a light round the partial sums travel through the lead,** cut at the tiles' edges. It then sees which tiles gain, and sends each owner its cells with its orders. No partial is stored, or can be lost.
- **A worker of several cores gets a call for each.** Before, all its neighbouring tiles went to one process.
- **An hour keeps its bands for a late file.** Before, each of its tiles that lay across one of the day's newer edges was written again.
- **A publication cancels a small round that may be merging.** Adding its few cells again is bounded, and its merges are not.

## One band of a full close

`python -m experiments.lead_costs`: 31 workers and 97 tiles of the day, in one process on a busy machine. Each is two runs, with partials stored and then carried. CPU leaves out that of the calls.

| The band's share of | The lead's calls | Reads between workers | MB through the lead | The lead's ms | All workers' ms |
| --- | --- | --- | --- | --- | --- |
| A close | 79; **62** | 1,440; **0** | 0.2; 22 | 46 to 62; 72 | 820 to 930; 990 to 1,080 |
| 40 files of 2,000 packets | 51; **33** | 95; **0** | 0.2; 0.3 | 23 to 29; 29 to 36 | 270 to 310; 330 to 390 |
| One such file | 49; **23** | 0; 0 | 0.2; 0.1 | 28 to 33; 17 to 31 | 120 to 170; **56 to 99** |

For a full close this is a trade: 22 MB on one link, against 90 call ends and 30 peers on every node, and one more hop. Calls between real machines are dear and idle links wake slowly, so the close is carried.
That was a guess, and [the costs measured on separate machines](early-rounds.md#who-gathers) have since reversed it.

## Real nodes

`experiments/round_costs.py`: two one-core nodes with indexes and top lists of 100. The nodes' CPU seconds from `publish` to a new client's top list, as medians of three.

| | A million packets | 40 files of 2,000 | One of 2,000 |
| --- | --- | --- | --- |
| 58 million cells, with the index alone | 1.02 | 0.55 | 0.43 |
| **With this design** | 1.09 | 0.47 | **0.24** |
| The same with `tile_cells` of 8 million | 0.96 | 0.46 | 0.22 |
| This design, on 9 million cells | 0.68 | 0.30 | 0.18 |

On eight nodes with 17 million cells and top lists of 1,000, the round of the 40 small files stored 3.3 MB with its copies, and that of one file 0.43 MB. Two thirds of the latter are pages.
That leaves out the captures, their leaves, the journal and the indexes. A tap's file of 2,000 packets has 0.1 MB.

## What lost

| Idea | Finding |
| --- | --- |
| Larger tiles | We expected 1.5 to 2 times, and got 2 to 12%. A tile that must be written in a close, or have its index made, would cost four times as much. The default stays |
| Adding each file as it comes | In `lead_costs`, 40 rounds took 15.4 CPU s and 1,280 calls, against 1.1 and 62. The last still has every wait of a round, and spares a worker 23 ms and the lead 55 |
| Adding slices before their receipt is committed | Not built. It would hide at most the time of one acknowledgement, at no less than those costs |
| Fewer owners | Not tried. On one machine all nodes share the cores, so only separate ones can show it |
