# Changed tests: the table and what came with it

A second reader went through the changes to existing tests from b86cec88 to 6fff45d4. That leaves out `tests/faults`, `test_day_life.py` and most of `tests/simulation`, which [changed-tests](changed-tests.md) is for.
The question was whether each is as strict as before, and whether a limit, a time, a workload or a seed was changed so that a faulty system would pass. No wrong answer or loss was hidden. One limit had gone with its test, and the product misses it.

## Those that fell short

| Test | What it had lost | Mended |
| --- | --- | --- |
| `test_a_scan_of_every_port_takes_bounded_memory_and_little_room` | It went with `ServicePile`. Its successor allows 100 MiB for 64, with leaves of twice the size, and has no limit on room | It is back, on the table's leaves. Memory passes, at 37 MiB. **Room doesn't: 6.1 bytes a packet, against 4.** It passes if the leaves' symbols are compressed, which was given up for about 20 ns a row. The old limit is an expected failure, and a second case holds today's size |
| The walk's fuzzer | A third of its inputs went as a mirror, which takes no short cut, so they no longer tested any | Every input is walked plainly, and that third as a mirror too. The draws are the same |
| The tiles' fuzzer | Half of its matrices became the table's, with the same number of trials | Two of its tests make about twice the trials, and the floors of one are doubled |
| `test_a_crowd_has_at_most_two_hundred_offers...` | Each record's size was a share of the product's bound, so no rise of that bound could fail it. One call of 1,000 offers had become four | The size is a number, and both shapes run. With the bound doubled, both fail at 208. The promise itself is now in bytes, so more small offers may wait |
| `test_answers_outlast_a_node` | With `older_days`, it no longer asked for a tap as a new day answers | It asks both ways after the kill |
| `test_another_programs_files_on_the_disk_that_most_nodes_share...` | The other program now keeps growing. That is harsher, but the case of one write had gone | Both run. After one write, slots move away, an upload is taken, no capture goes and the warning ends |
| `test_a_holder_that_falls_silent_costs_a_pass_only_its_own_pieces` | Its successor has 10 s for 60, but kills before the step. None killed a holder of leaves that had just been counted again | A test does that in a rebuild, with the old workload and time |

## Those that stand

| Test | Why |
| --- | --- |
| `test_lasting.py` | Its disks are 77% full where they were 50%, since the rule for moving slots was changed on purpose ([waits-of-a-close](waits-of-a-close.md)). The old case now asserts that nothing moves |
| `test_machines.py` | It takes the worker with most shards, and still fails if that has none |
| `test_room_in_time.py` | Stricter: an expected failure must now pass, and [J316](bugs/J316.md) is shown on fuller disks |
| `test_room_for_spreading.py` | Stricter: it has lost its mark as an expected failure |
| `test_reading_first.py` | A day has no third matrix to spoil |
| `test_lost_sums.py`, `test_scratch.py`, `test_abandoned_scratch.py`, `test_refusals.py`, `test_forks.py` | They test the scratch of a tap that is counted again, which only a day without a table has. Faults, limits and checks are the same. `older_days` acts only on the reader's process, which is the one that chooses |
| `test_kept.py`, `test_partly_kept.py` | Questions that were refused without captures must now have the right answer, there or in `test_columns.py` |
| `test_leases.py`, `test_small_files_take_one_request_each...` | Only names changed |
| The hold (`test_holding.py`) | Stricter: it asks whole nodes whether they take a shard, where the old test read one number |
| The archive's fence | It still tells a fence from a day's own manifest at the same five addresses. It can't show that 0.9.0 reads an unfenced day, since that release refuses every new manifest |
| The run of 100 nodes | A kill at 0.3 s for 1.5, and the judge now fails a kill that comes after the publication. So it is stricter. It was read and not run, and a close of under 0.3 s would fail it |
| The pass's tests | Those of losses and turns have their like for the table's steps, with the same times. `reach`, the call that could come twice and both waits went with their code. After a power loss the step dies with its coordinator, so only the whole table is asserted |
| `test_the_backbone_profile_keeps_the_bytes...` | The digests are the same, once just the flags and the order of ports are undone |

## Changed tests: two that raced with the table

A table comes a second after its publication, and the version keeps its number. Two tests compared a day with itself across that moment. In both the product did what its manual says.

| Test | Cause | Now |
| --- | --- | --- |
| `test_a_run_that_fails_shows_nothing...` | The table came between two runs of `archive`, so the second rightly copied it | It waits for the table after each publication, and asserts the same. The test of damage waits too, or the table's copying could pass for the mending |
| `test_versions_numbers_sign_offs_and_tokens...` | The catalog was lost before the table came, and the restored cluster added it before the comparison. The manifests differed in `table` alone | One case keeps the old timing. A manifest that had no whole table may have gained one, and must otherwise be equal. A second case waits first, and then all must be equal, the table too. Both require a whole table in the end |

## The sanitized fuzzer's build

`test_the_walk_and_the_decoders_stay_inside_their_buffers` took 383 s in a busy suite. We meant to split it into cases, but most of it was the compiler, which each case on another worker would run again.
With `-O2 -g`, the files took 176 s of CPU, one after another: `walk.c` 79 and `matrix_index.c` 37. `-g1` alone left the second at 36. With `-O1 -g1` those two take 25 and 27 s, and all files now compile side by side.
On five busy cores, in one run, the build took 22 s and the whole 55 s. The sanitizers, seeds and counts are as they were.

## Two later changes

- `test_acknowledgements_share_their_writes` counted three writes once, on Python 3.14, since nothing kept the first write from ending before the other calls had begun. It now holds that write until they have, and still asks for exactly two.
- The analysts' fault run asks every route of the console, and had no question for the new `minutes`. It now compares each tap's minutes with the packets that were written.
