# What the table's steps and a backlog's rounds cost

**The problem.** [On 219 machines](table-at-scale.md) a backlog took 490 s, the close straight after it 32 s, and bytes came 82 s later. A second run, on quicker machines, gave 364, 14.8 and 21 s. On 2,000 nodes a close after a backlog took 96 s.

## The roofline

A piece of 300,000 packets of a full day has 169,000 rows of the table, and 127,000 stored cells of the links. So a worker with 110 million packets has 62 million rows.

**A level costs the same however many inputs it has.** On one busy core, a task took 143 ns a row with 2 leaves, 155 with 16 and 181 with 32. Decoding and encoding are nearly all of it. A link's cell takes 40 ns.
**And the early levels shrink nothing.** A row has its tap and hour, so 32 leaves of several taps summed to 99% of their rows, where the links' came to 63%. The table is thus sorted rather than added, and what counts is how often a row is written.

A row is written three times on its way: in its node's own sum, by its band's gatherer, and into its tile. It crosses the network twice, and twice more for its copies, at about 6 bytes and 11 ns of a machine for each.
That is about 0.5 µs a row, or **31 s of each worker** for the standard day. Everything above that is merging, or a fourth level.

## The model

`python -m experiments.modelled_day` runs the real planner, leads and schedules on virtual time, with a thousandth of the rows and workers that pay those costs. It has no disks and no uploads, so its seconds compare plans and predict no run.
These have 214 workers, and the steps of the second run: 15, 390, 310, 660, 650, 570, 540, 530, 530, 275, 80 and 65 files, and a close.

| | Each worker's CPU, s | All rounds, s | Layers of a tile | GB |
| --- | --- | --- | --- | --- |
| The table, as it was | 75.2 | 127 | 4.2 | 49.1 |
| **With no merges in a backlog, and fewer levels** | **46.0** | 82 | 7.2 | 49.6 |
| The links, as they were | 20.5 | 35 | 4.8 | 12.9 |
| **With the same** | 16.7 | 28 | 7.0 | 14.8 |

The model gives every row the same size, so it understates what more layers cost in room.

**Our guess was wrong.** We expected a scanner's row to leave one band with most of a large step. The 16 bands of a step of 2,634 files were within about a quarter of each other at every level but the last.
The scanner did harm in another way. It had the bands cut again, so that many tiles were in the wrong team, and each later step moved as many as its budget allowed.

## What changed

| Change | Why | Its gain alone |
| --- | --- | --- |
| **A step stands still for a close,** and its clocks stop meanwhile | A table that lagged gave way to nothing. A paused task passed for slow, so background steps had no second attempts for 30 s | With no step running, that close had taken 8.5 s in place of 32 |
| **Uploads are held only while two steps are owed,** and a round begins at half a step | A hold leaves cores idle while the round waits for its slowest node | The earlier run without any hold took 346 s in place of 432 |
| **No merges or moves until a minute after a backlog,** unless a round doubles the day | A step of a tenth of the day passes the soft limits by itself, so each wrote most of the day again. In the second run, rounds of 79 and 71 files took 20 s each beside the table, and the close waited for one | Nearly all of the table above |
| A long round's last level takes 64 inputs, and its first has larger tasks | A step of 2,634 files had 42 runs in a band, and so a fourth level. Each slice takes a block too many | With steps of 330 files, two fifths fewer calls and 3% less CPU, in a model that didn't yet charge for blocks |
| **A gatherer gets all hours' tasks in one call,** and reads once from each holder | On 2,000 nodes a node had one or two leaves of each hour, so its own sums gained little. Each hour's task read them singly: 2.8 million reads | By construction, bands times nodes reads, which is 90,000. Not run again at that size |
| A silent holder fails all reads of a call together | Each used to ask again alone, which multiplied the load on a holder that was only busy | Not measured |
| A round's task doesn't wait for walks in a backlog | There is always one, and each wait could take 0.4 s | Not measured |
| A step goes through only its new receipts | It checked the table against all the day's at every step, and a day of appends has millions. It still does in a new term, and after a round has changed a receipt | Not measured |

The table goes on beside a backlog, since bytes are due 10 s after the publication. It also goes on beside the backlog's last files, which look just like a close. What tells them apart is a moment without any large upload, or a sign-off.
It stands still for at most 75 s at a time, and for at most half of the time. So its leaves can't pile up, and live taps' appends are compacted all day.

## A full day on 454 workers

With the changes above, in one run on slow machines (the floor was 3.0 s), the close straight after the backlog took 9.3 s, which meets its target. Rounds of 3,300 and 4,300 files took 45 and 39 s beside the uploads.
**But one round took 362 s and one step of the table 455,** so the table had a fifth of the day at the publication. The backlog took 615 s, and bytes came 153 s after the close. Workers peaked at 1,000 to 1,278 MiB.

Half of their first level's tasks ended within 3 to 11 s. But about 30 holders, most of them in one team, were silent to their gatherers for over 30 s, though only one was ever called down. We don't know why. First contacts between those machines took seconds, and on one of them a task spent 5 of its 17 s waiting for the event loop. Second attempts read from the same holders, which may have kept them busy.
After 20 s their leaves were made again, which took minutes on saturated nodes, and meanwhile no task asked the holder again. Another round's first level had got through by itself after 40 s.

So a long background round now waits 180 s for a holder that is up, and every patient round goes on asking while stand-ins are being made. **That has only a test, and no run.** Its price is that a close may wait as long for such a round, if a holder sends heartbeats but answers no worker.

## A late scanner

In the second run it took 3.7 s after the last acknowledgement. Each worker's CPU over time showed two causes, side by side.

- **The scanner's destinations,** and not its row, kept workers longest. They fall on the 90 workers that own the IPv4 columns, with 1.3 million new cells each, and nine tenths of that work was looking them up in indexes.
  A tile that gains over a sixteenth is now read. For one such worker's share, on one machine, that took the last level from 0.79 s of CPU to 0.31, and an ordinary close's from 0.10 to 0.09. The indexes are made again afterwards.
  We first dismissed this, since with one fresh index the two ways cost the same at a gain of a tenth.
- **Twelve workers gathered its row,** which took a second. Its helpers now gather too, and the model's round takes 1.3 s in place of 1.9.

On the 454 slower workers a late scanner still took 6.3 s with both changes, where ordinary closes took 2.5 to 3.8. The two runs' machines differ too much to show a gain.

## What lost

| Option | Result |
| --- | --- |
| No step until the publication | Bytes came 266 s late. `experiments/table_after_the_backlog.patch` has it |
| Looser limits for a backlog's merges, of 8 additions and 1.5 times the base, with bands that still move | About a quarter less CPU in the model's early steps. But after the scanner, the slowest worker had three times the mean, and steps took longer than before |
| No own sums for the table, since they shrink nothing | Not built. A leaf is uncompressed and has few blocks, so its slices had three times the bytes, which costs what the level saves (calculated) |
| Tiles' tasks that read the own sums directly | Not built. It saves a level of three, but every worker would call every other |
| Summing each file's leaves first, which nearly halves the rows | Not built. Moving the leaves whole costs what that saves (calculated) |
| Seven helping teams for a burst, in place of four | The model's round takes 1.1 s in place of 1.3, but it doesn't price their connections, which every later round needs too |

## Changed tests

- `test_shards_give_way_by_how_much_adding_is_owed` expected a busy node to take no shard in a large round. It now expects that it does, below two steps.
- Under endless closes a reader of bytes waits 75 s, and not 30. The tests of standing still patch `table_waits` and `sign_s`, in place of `stands_back`.
- A table's lag is judged by packets alone, so its test patches `steps_in`.
- `test_a_table_that_no_longer_fits…` made up a misfit without any change of a receipt. It now also notes such a change, as a round would.
- The rig of `tests/rounds/memory.py` had the simulation's threads, which stall at random, with no seed. So one or two runs in a hundred gave a task a second attempt, and failed a count of orders. Its threads now never stall, and the counts are as they were.

Long rounds add twice as many inputs in a level, so the 18 files of `test_a_deep_tree_adds_a_row_that_spans_several_tiles` no longer made four levels. It has 36, and the same assertions.
