# The last second of a close

**Problem.** After [pushing slices](pushing-slices.md), the answers still came 1.8 s after the last acknowledgement on 120 machines, and 4.4 s on 959. The aim is one second.

**Method.** `bench.day` with `experiments.traced`, on 36 one-core nodes (33 of them workers) and 12 taps, which gives each worker the close of 40 taps on 120 nodes.
The day had 30 million packets and 1.7 million cells for each node. `experiments.round_trace` prints each node's part. These machines differ twofold, and one was at times four times slower than the rest.
A row has three or four closes, so differences under 0.2 s mean little.

## The trace

Milliseconds. The least is projected from 11 ns of a machine for each byte that it sends or receives, 1 ms for each call, and the measured computing of a median machine.

| Hop | Before | Now | Least | What a worker does now |
| --- | --- | --- | --- | --- |
| The request, planning, and the bands to their leads | 90 | 30 | 15 | |
| Level 1: add the pushed slices | 130 to 400 | 70 to 120 | 35 | Adds 20 slices in 30 ms, and writes 2.5 MB without a sync |
| Level 2: fetch | 150 to 400 | 50 to 100 | 60 | 6 reads of 2.5 MB in all, and serves as many. It was 15 to 75 reads of 3 to 16 MB |
| Level 2: add, and summarize the hour and the day | 150 to 480 | 60 to 160 | 60 | |
| Level 2: copies and their syncs | 130 to 950 | 80 to 200 | 80 | Sends and receives 3.7 MB. It was 4 to 40 |
| All of level 2: the median worker; the slowest | 620; 1,560 | 280; 500 | 200; 400 | All on one core, so the three rows add up |
| Join the bands and check them | 20 | 20 to 40 | 10 | |
| The pages, and then the manifest, with three copies each | 25 | 45 | 15 | |
| The commit, the journal's copies, and the reply | | 70 | 20 | |
| A new client: find the manifest, the roster, the manifest, a page, a row and a column | 110 | 70 to 110 | 40 | Five or so handshakes in turn |
| From the last acknowledgement | 1,500 to 2,000 | 720 to 1,030 | About 550 | |

The slowest worker decided every round, and it was mostly slow for a reason of ours.

## The steps

| Change | After the last acknowledgement, s |
| --- | --- |
| Before | 1.5, 2.0 |
| The hour and the day share their additions' blocks. Teams of seven, not seventeen. Bands that [stay](band-weights.md#bands-that-stay) | 0.8, 1.0, 1.2, 1.6; and 1.3, 1.3, 1.7 |
| Workers hold their tiles decoded, and the last hour has finer tiles | 1.1 to 2.0 |
| Background rounds leave a tile with its worker for longer | 1.5, 1.6, 1.6 |
| So do closes. No level between the two, unless reads are very many. Decoded tiles give way by round, not by age | 1.0, 1.0, 0.9 |
| Compressed pages and bands. No speed probe during a round | 0.7, 0.7, 1.0 |

The middle rows gained nothing until the last stragglers were gone, though the median worker got quicker with each. By themselves:

- **Shared blocks** halve a close's copies. A tile's index may now skip bytes, so the hour's addition and the day's are two indexes over the same blocks, and no reader changed.
  One blob with bounds for each layer would have changed them all.
- **Smaller teams** halve the fetching, from 4.3 to 2.5 MB, because a gatherer with more leaves over fewer keys finds more repeats. The price is more pushes, which are off the critical path.
- **Decoded tiles** take a summary from about 125 ms to 85, or to 55 where all of them fit. They cost up to 96 MiB a core, which is about a full share.
- **Compressed pages** matter only on large clusters. For 954 workers a close moved about 15 MB through the coordinator, which is 0.17 s of a one-core machine (calculated).

## Wrong guesses

- **Second attempts made closes slower.** After 0.7 s another worker fetched 25 to 40 MB of a slow one's tiles, and its additions then lay in the wrong place for every later round.
- **An extra level** was added whenever a band had over four tasks a core. One slow machine scattered its band's tiles enough for that, and it cost 0.5 s to save 20 reads.
- **Bands for one round.** For a late scanner I cut new bands and went back afterwards. That wasted the pushes and rewrote the tiles at the new edges, and took 3.0 s, or 3.4 s for a flood.
  Keeping the bands, with helpers from other teams for the burst's tiles, takes 1.3 s and 1.7 s. A flood in the close after that scanner took 2.3 s.
- **Merges fell due in a close** on a day that was already published. A background round began between two taps' acknowledgements, and the publication waited 3.4 s for it.
  That looked like the readers' doing, since they had spread the acknowledgements out.

## On 120 machines

At `8477843`, with a full share of 60 million packets a node, the answers came 1.2 to 1.8 s after the last acknowledgement in three closes, 1.9 s with a scanner and 2.2 s with a flood. **So the aim of one second is missed there.**
Level 1 took 0.2 to 0.35 s, level 2 0.6 to 0.8, and the commit with its reply 0.1 to 0.2. That run wasn't traced. The slowest of 117 machines is slower than the slowest of 33, which may be most of the difference.
No hardware limit holds it: the least is about 0.55 s. Shares in proportion to each machine's speed are the next thing to try.

With three machines ten times slower, level 2 took 3.5 s, since a worker had twice the usual time for its own tiles. It now has one second, or three times the median. That has not been timed.

## Readers

Wide scans now wait during the first two seconds of a close's round. With 30 heavy readers on four machines of their own, closes on 18 nodes took 5.9, 6.0 and 6.4 s, between plain ones of 6.3, 5.8 and 5.9.
With the same readers on the nodes' machines, two closes took 13 and 15 s against 5 to 6. That run had the merge above, and its readers' own processes took the nodes' cores.
On 120 nodes without that merge, readers on 30 of the nodes' machines still doubled a close, to 14.2 s.

## Ten times the cells

With 22 million cells a node, the answers came after 3.7 and 4.0 s, so **the aim of 2 s is missed**. The median worker took 1.6 s, and was never idle.
It spent 0.7 s decoding and summarizing its 45 million stored cells, and the slowest machine took twice as long. The day had grown tenfold in 95 s, so some tiles had not yet been moved to their teams.

A close has one new cell for every hundred old ones, so it touches every block, and an exact count of cells and of degrees needs each of those decoded. That sets the limit.
An earlier `experiments.large_share`, before [the index](tile-index.md), timed one worker's part on a faster machine. That takes 0.41 to 0.51 s, of which decoding alone is 0.25 to 0.28. The machine was busy, so each attempt has all its runs:

| Attempt | Change in CPU | Outcome |
| --- | --- | --- |
| Layers that are wanted whole aren't copied | -5%, -15%, -9% | Taken |
| Twice the memory for decoded tiles | -7%, +4%, -13%, +4%, -11% | Nodes have none to spare |
| No checksum of each block | +7%, -5%, -12%, 0%, -8% | Within the noise, and unsafe |
| Spans of 32 blocks, to stay in cache | +5%, -4%, -9%, 0%, 0% | Within the noise |

With even shares on equal machines, the answers would come after about 1.9 s (projected). More cores for each cell is the remedy: the time falls in proportion.

## A backlog

At 959 nodes no background round had ended, since each took all that was waiting, and a new coordinator began again. A round now takes at most a step, and is committed.
A rebuild still starts again after a change of coordinator, because its steps would have to be kept beside the published day.

On 120 saturated nodes one step took 110 s, with 735 second attempts and two restarts, where a larger one took 16 s once the senders had ended. The close that followed took 20.9 s, three times an ordinary one.
So a node now takes no new shard while it has a step's task. On 17 nodes that sent their own backlog, one run each:

| | Backlog, s | Its rounds, s | Second attempts | The close after it, s | An ordinary close, s |
| --- | --- | --- | --- | --- | --- |
| Steps share the core | 126 | 21, 34, 14 | 42 | 8.8 | 4.7 |
| **Steps come first** | 114 | 18, 25, 12 | 4 | 12.2 | 5.5 |

That close depends on how much is waiting when the backlog ends, which is chance. Steps didn't starve at this size, so the gain at 120 is not yet shown.

Planning, for 954 workers and 6,800 tiles in the periods that gain cells, in CPU milliseconds on one machine:

| Round | Planning, in a thread | Encoding the bands, one to a turn of the loop | A lead's planning |
| --- | --- | --- | --- |
| 10 leaves | 14 | 10 | 10 |
| A close, 480 leaves | 14 | 9 | 19 |
| A step, 20,000 leaves | 300 | 109 | 206 |

The 14 ms follow the tiles of the hour and the day, all of which a round of any size touches. Nothing sorts a whole round's samples any more, which had held the interpreter's lock for seconds.

With `bench.control_plane --nodes 1000`, adding a day of 11,520 files in steps took the coordinator 7.7 s of CPU, with its audits meanwhile, and no turn of its loop passed 0.12 s.
A close moved 2.9 MB through it, against 13.2 before pages and bands were compressed.
