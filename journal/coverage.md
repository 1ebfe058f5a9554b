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
- Those silences were a minute or more, which needed only 20 packets, and bursts left 21 to 27. A pause that is too short to be a usual file now needs 100. False notes on generated days went from 28 of 408 to 1, which had files of 100 packets, and the table above is unchanged.
  Asking 1,000 of every such pause would hide an outage of 25 minutes on a slow tap with hourly files. Learning a tap's burstiness from its own pauses would take the loss of every other file for a habit. Neither was run.
- `caveats` was at first a JSON object's first field, which moved every value for code that takes them in order. It is now the last. Wrapping lists in an object, or another exit status, would have broken documented scripts.

## Cost

The first version looked again at the whole day of each tap that had new receipts. That was cheap for busy taps, whose rotations are seamless, and not for slow ones.
Now a tap's day is gone through in steps of ten minutes, and what was known after each is kept. New receipts repeat only the steps from their files' beginning, or from the first step that read their pace.
A change in the number of writers or in the usual file's length repeats them all, so that length is rounded to four bits. The result doesn't depend on the order of arrival.

`experiments/coverage_rules.py cost`, on one core of a busy machine. Ranges are of three runs. The first version's slow rows are 20 taps' time, multiplied by 20.

| 400 taps, each writer's last file | The whole day again | In steps |
| --- | --- | --- |
| Busy, with files of five minutes | 138 ms (43 to 58 on an earlier run) | 41 ms |
| A packet every 5 s | 641 to 1,171 ms | 13 to 18 ms |
| A packet a minute | 945 to 1,016 ms | 29 to 61 ms |
| 16 writers with a slow night, hourly files | 1,010 to 1,238 ms | 99 to 126 ms |
| The same with files of five minutes: 6,400 receipts | 9.5 to 19 s | 0.9 to 1.2 s |
| From nothing, as for a new coordinator: 40 busy taps; 400 | 53 ms; 384 ms | 64 ms; 825 ms |

Keeping only the last settled moment would fail at night, when 16 slow writers are never all open. Arrays would still have cost the whole day in each round. Neither was built.

`python -m bench.day local --nodes 3 --taps 4 --packets-each 3e6 --file-packets 1000000`, with three closes a run, took turns with release 0.6.0 on three cores of a machine whose load was over 30.
Each was ahead in three of the six pairs, so the noise hides any difference under about a fifth. These include every other change since 0.6.0.

| Median seconds of each run | 0.6.0 | Now |
| --- | --- | --- |
| A close | 2.78, 2.47, 2.01, 2.35, 3.28, 3.28 | 3.51, 1.99, 2.17, 2.84, 3.13, 2.83 |
| After its last acknowledgement | 0.48, 0.37, 0.32, 0.36, 0.40, 0.53 | 0.57, 0.31, 0.34, 0.45, 0.48, 0.41 |

A manifest of an earlier release has no gaps, so its reader works them out from the receipts, which takes 0.1 s for a full day. A note on every old day would have taught readers to ignore notes.

## Warnings of overlaps

An hour of 16 threads gave 504 warnings of a double count. Real copies are now refused, so only `taps` mentions overlaps, in one line for a tap.

A recorder's `SENSOR/dailylogs/DATE/` makes the date a tap. Taking a folder further up would be a guess, so `build` and `send` name `--tap` once if a tap's name has no letter.

## What a test found

An independent test used 52 made-up taps, half of them with files taken out, the commands, exports and Python on a cluster, a live watcher, and stores of 0.5.0 and 0.6.0.
Besides the cost and the generator's bursts above, it found that `diff --against-hour` told of no gap in the other hours of the same day. That is fixed. These remain:

- A slow link that carries only bursts gets true but needless notes: 8 gaps a day at three bursts a minute, 39 with a quiet night, 18 among 16 threads, and one for each file of a link that only has a poller. `--silence` ends them.
- So does a second interface that goes from busy to nearly silent at a rotation.
- A lost file beside a quiet one is missed: an office's first busy hour (5,043 of 67,254 packets), or a night's backup that fits in one file. The receipts are those of a quiet link.
- A thread that stops at 02:00 is missed, and so is a file of 5,000 packets that lasted 2 s in a burst.
- The readers of a `build` folder hear of no gap that reaches a midnight ([W3](bugs/W3.md)).
- `publish`, `status` and `days` tell of no gaps. `hunt` tells of its baseline's only on standard error. An array that is indexed by a vector doesn't take that vector's caveats.
- One packet with a wrong time can stretch a file over many hours, which makes a second writer and a needless note.
