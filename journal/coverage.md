# Coverage: the receipts decide what is called complete

**Problem.** A sign-off was taken as proof that a day was whole. A copier that stopped at 22:00 gave 15,840 of 17,280 packets and no note.
So did an hour's file that never came, and a tap that nobody had listed. The watcher tried to find lost files by dumpcap's numbers, and each fix left a variant
([T172](bugs/T172.md), [T190](bugs/T190.md), [T201](bugs/T201.md), [T220](bugs/T220.md)). `hypersum taps` listed the gap in all of these cases, but no reader asked it.

**Decision.** Each round works out the stretches that a tap's files don't cover, and stores them in the manifest (`plan/coverage.py`).
One module turns a manifest into caveats for every reader (`analysis/caveats.py`). [The manual](../docs/caveats.md) has the rule.

## Why the bytes can't decide

A file that came and went unseen leaves the same receipts as a link that was silent for that time. So no rule is exact, and the safe side is to say what is true of both:
"east has no file from 14:00 to 15:00". Holding the day would turn every quiet link into a wait. The operator's `--silence` settles a link that is known to pause.

At random arrivals, the pause across a rotation is longer than 11 packets' time once in 5,000 rotations, which with 288 a day is a false note every 17 days.
So a lost file of 10 packets can't be told from chance. With 20 it is once in 20 million, if the pace is known.

## Rules that were tried

`experiments/coverage_rules.py made-up 7` draws days of random arrivals: 1 or 16 writers, in step or not, files of 10 s to an hour, and packets 0.01 s to 30 minutes apart, with and without a quiet night.
Each day is judged whole, and again without one file. Misses are counted where that file has about 60 packets or more.

| Rule | False notes, 1 writer | 16 writers | Missed, 1 writer | 16 writers |
| --- | --- | --- | --- | --- |
| That of `taps` in 0.6.0: no file for a minute and for 20 packets at the day's mean rate | 80 of 360 | 58 of 522 | 20 of 250 | 348 of 406 |
| The first draft, on other days | 10 of 360 | 4 of 576 | 0 of 250 | 0 of 436 |
| The chosen one | 9 of 360 | 1 of 522 | 0 of 250 | 2 of 406 |

Eight of those nine are a link that falls from 100 packets a second to two an hour, and so really is silent until midnight. Both misses are 16 writers out of step with files of 10 s.
Some rotation then falls in every second, and times are whole seconds. With 30 packets a file, most losses among 16 writers are missed, and with 43 none of ten was.

These lost by reasoning, and were not run:

- **The pace of the clock hour.** A file that spills one packet into a lost hour makes that a quiet hour. So the pace is that of the nearest 30 packets.
- **Widening each file by ten packets' time, and counting open files.** With 16 writers out of step, the others' margins fill the lost file's place.
- **The most files ever open as the number of writers.** One restart, or a clock that is set back, would then put a note on the whole day. The median would miss a thread that ends before noon. Three hours lies between.

What went wrong on the way:

- At night, 16 slow writers are never all open at once, so the whole night lacked a file. Each file that begins now explains one packet's time, but never more than has passed.
- The draft gave no such credit for seamless rotations, and had false notes with files of a minute. It also judged by the slowest of 16 noisy paces, and missed every lost file of 30 packets among them.
- Writers that rotate in successive seconds looked like one gap of 15 s. Rotations within a second are now joined first, which is also the fast path.
- An idle interface beside a busy one gave a false note, and hid the busy one's loss. A small file's pace now allows for how long files are open, and a file takes the place of one with a like pace.
- Traffic isn't random. A generated office paused for 3 s once in 400 rotations. Hence a short pause needs 1,000 packets.
- The generator's bursts left a gap at a file's edge in 5 of the first 69 days. Shortening those silences in the generator was tried and taken back: it changed the bytes that benchmarks and stored days rest on, and the fault was the rule's.
- `caveats` was at first a JSON object's first field, which moved every value for code that takes them in order. It is now the last. Wrapping lists in an object, or another exit status, would have broken documented scripts.

## Cost

A round keeps its files' spans in memory, and looks again only at the taps that have new receipts. On one core of a busy machine, three runs each:

| | After a file or an append from every tap | From nothing, as for a new coordinator |
| --- | --- | --- |
| 11,520 real receipts of 40 taps | 8 ms | 46 to 48 ms |
| 115,200 made-up ones of 400 taps | 43 to 58 ms | 264 to 336 ms |

That still follows the day's files, and not only the new ones. Slow taps cost more, since their rotations aren't seamless: 2.7 ms for a tap with a packet every 5 s, and 50 ms for 16 writers with a slow night.
To keep each tap's state up to its last settled moment would end that, but late files would need the full pass as well.

A manifest of an earlier release has no gaps, so its reader works them out from the receipts, which takes 0.1 s for a full day. A note on every old day would have taught readers to ignore notes.

## Warnings of overlaps

An hour of 16 threads gave 504 warnings of a double count. Real copies are now refused, so only `taps` mentions overlaps, in one line for a tap.

A recorder's `SENSOR/dailylogs/DATE/` makes the date a tap. Taking a folder further up would be a guess, so `build` and `send` name `--tap` once if a tap's name has no letter.
