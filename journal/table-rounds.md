# When the table is added up

**The problem.** The upload now makes the leaves of [the table](format-7.md), which has about three times the links' words. Adding them must not lengthen a close, and must not wait long either: bytes are to be readable within 10 s of a publication.
The pass that it replaces read every capture a second time, and on 219 nodes ended 8.4 minutes after the publication.

## In the round, or after it

| Way | Where |
| --- | --- |
| **In the round.** Each round adds both matrices side by side, and one commit has both | `experiments/table_in_round.py` |
| **After it.** The table follows in steps with commits of their own. This was chosen | `control/rounds/tabler.py` |

    python -m bench.day local --nodes 4 --taps 2 --packets-each 6e6 --file-packets 3e6 \
        --steps "start backlog publish bytes wait:6 close:equal bytes wait:6 close:equal bytes wait:6 close:equal bytes verify"

All ran on five cores of a machine whose load was 30 to 45, with data in memory, in turn and three times each. Every answer was right.
These are seconds, as the median and the range of nine closes or three backlogs. "Bytes" is the whole of `stats --bytes`, of which about 0.5 s is the command itself.

| | Close | Its round | Bytes after it | Publishing the backlog | Bytes after that |
| --- | --- | --- | --- | --- | --- |
| After | 3.20 (2.71 to 4.00) | 0.44 (0.37 to 0.49) | 1.1 (1.0 to 1.4) | 1.5 (1.4 to 1.6) | 2.4 (1.9 to 2.5) |
| In the round | 3.36 (2.93 to 3.46) | 0.69 (0.51 to 0.81) | 0.5 (0.4 to 0.6) | 3.0 (2.8 to 3.1) | 0.6 (0.4 to 0.7) |
| No table at all, in two later runs | 2.89 (2.79 to 3.25) | 0.41 (0.38 to 0.43) | | 1.6, 1.7 | |
| Release 0.9.0 | 5.84 (5.58 to 6.43) | 0.42 (0.28 to 0.53) | 2.3 (1.9 to 2.6) | 1.3 (1.3 to 1.5) | 5.4 (5.1 to 5.5) |

In the round, the table lengthens a close's round by over half, and doubles the wait for a backlog's publication. A failure of the table would also have to be kept from the links there. After the round, it costs the round nothing that we can measure.

**The table's leaves still cost the upload something.** With every core busy, a close took a tenth longer than with no table, and all of that was before the acknowledgement.
Release 0.9.0's closes are no fair baseline: its last acknowledgement came 2.5 s later than in any of the others, for a cause that we didn't trace.

After backlogs of 100 and 240 million packets on the same four nodes, in one run each, the publication took 2.4 and 2.5 s, and the bytes 5.7 and 7.7 s more.
**That leaves little of the 10 s.** Beside the uploads, a step of 68 million packets took 15 to 20 s, where it takes about 6 alone. If a backlog ends with two such steps still to add, the bytes take about 12 s (projected).
New shards wait for a backlog's round, and could wait for its table too. That wasn't built, since a table that stalls would then slow the uploads.
With `bench.coordinator DIR appends`, at the 870 appends a second that its one busy core took, the table stayed one round behind the links. Nothing was measured on separate machines.

We guessed that the table would take three times as long to add as the links. It takes 1.0 to 1.4 times, since it has one period, no indexes and no top lists.

## What went wrong

- A lost leaf first cost the step another try, with no stand-in. In the simulation its task then failed five times before the step gave up, and a silent node kept the table for over 10 s. Steps now get stand-ins as rounds do.
- How far a table lagged was first judged by packets alone, and a step was at most twice a round's least. At 800 small appends a second it began 20 s late and never caught up, so nothing was compacted. Receipts now count too, and a step may be as long as a round.

## What else was decided

| Choice | Rejected, without being built |
| --- | --- |
| The coordinator drives a step, as it does a round | A worker did that for the pass, since it listed every piece of a day. A step lists no more than a round does |
| A step gives way to the signs of a close. Once a reader waits, the day is published or a backlog leaves it a quarter of a step behind, it gives way only to an awaited publication | The pass also waited for a pause in each node's uploads, and for the end of a backlog, which is why it came minutes late |
| Appends are compacted only once the table has them all | `Manifest.reach`, which noted how far into each file a pass had got |
| An old day that fills, or owes its bytes, gets a table from its kept captures | A rebuild, as first designed. That asks for a publication, which a filling day must not get, and counts the links again for nothing |
| Each step first checks the table against all its receipts, and then its new tiles against the pieces' own prints | Listing prints in old receipts, which would have made the links' rounds depend on a recount |
| If another tap's capture stands in for a lost one, the difference goes into `thinned` | Counting that capture twice, with a cut between the two taps' packets |
| A day of more than 65,535 taps has no table | Refusing the upload, by which the table would hold back links |

A rebuild or a retraction reads the captures a second time for the table, in steps. Making both kinds of leaves in the rebuild's own count would save that reading, but would need room for a whole day's table leaves at once. It wasn't built.

## Changed tests

- The simulation's judge compared each link's bytes and its services' sum. It now compares every row and minute, with all four sums, against a count in plain Python. It leaves taps to the product's check and to `tests/rounds/test_table.py`.
- The judge took a short file for a repeat when it filled a deleted day again beside its source, although another day already counted both under different taps. The product allows that on purpose (`guard._is_held_elsewhere`). The seed `sets` 32 came to it once rounds had shifted.
- The fault runs' lifetimes now have handshakes and taps, and ask for every column and for minutes. Their probe counts the copies of the table's blobs, which it never did for bytes and services.
- Four tests went with the pass: of `reach`, of a call that comes twice, of the wait for a pause in a node's work, and of the wait for rounds to catch up.
- "No pass begins in a backlog" became its opposite. A compaction across the last pass became a test that none is made. A pass's driver outlived its coordinator and had to be cancelled, while a step dies with it.
- A day has two manifests with pages, and not three, and `test_reading_first.py` has no third matrix to spoil.
- The model of a catalog in `tests/support/records/world.py` had rounds but no table, so it never compacted: `test_compaction_changes_no_matrix` failed its count of compacted histories, and `test_compaction.py` waited for ever. The product was right. The model now records a table's step after each round, through `Day.with_table`, and draws no further random number. Seeds, histories and assertions are as they were. The wait now fails after 20 rounds, and a new test holds the table back and sees the run refused.
