# One span for each file

## The problem

Each receipt's time was judged once, and joined to its file's for good. So an early copy's stray hid a gap ([T707](bugs/T707.md)), a pause at midnight made one ([T703](bugs/T703.md)), and so did a link that came back shortly before midnight ([P701](bugs/P701.md)). Three thresholds softened that, and each had a case that it got wrong. Once [every record counts](counting-records.md), readers must also be told when a tap has more files than writers, which needs the same span, to the microsecond.

## The design

- **An hour's span** is its first and last microsecond and its disorder. The three join exactly across pieces and appends, so no count depends on where a file is cut.
- **A track** (`plan/tracks.py`) joins the hours of one file's receipts in a day. The latest receipt alone says which hours are real and which midnights the file passes.
- **An append that changes that for another day** gives that day a receipt with no hours. It costs nothing while the file only grows within a day.
- **Crowds** (`plan/crowds.py`) are stored for each number of files, and compared with the tap's writers when they are read. So `--writers` changes a published day without a new version.

| Question | Options | Choice |
| --- | --- | --- |
| How is the earlier day told? | A field in its record, a correction when it is read, or a receipt | A receipt. It starts a round, and archives and rebuilds carry it. The others were not built: each needs its own trigger and its own merge in a restore |
| Which exceptions stay for appends? | A run of 100 packets, a burst of eight, and a time that the cluster's clock bears out | Only the clock. The other two existed because nothing was judged again. Without the clock, a pipe that has run for weeks would be stray for days after an hour's outage |
| What is kept of overlaps? | Pairs of names, as before; every stretch; or a bounded list | For each number of files, 24 stretches, from the first and last second in each ten minutes. Names can't say when, and every stretch of 16 threads is thousands |
| Does a span reach midnight for overlaps too? | Yes or no | No. On paper, two interfaces that rotate at midnight would then cross by more than their disorder |
| Is the slack of each pair of files needed? | Compare all pairs, or sweep once | One sweep gives the same: all files count whose inside, less their own slack, has the instant, and at most one more. A test compares it with the pairs |

## Figures

All are from a busy shared machine.

| The walk, with windows and tally, in ns a packet (best of 40, five runs beside each other on one core) | 0.9.0 | Now |
| --- | --- | --- |
| 20,000 packets a second, in order | 17.3 to 26.5 | 16.9 to 26.7 |
| The same with 200 µs of jitter | 16.8 to 30.2 | 17.4 to 30.2 |
| One packet a second | 73 to 132 | 92 to 164 |

The last row pays for three more words in each second's run. The loop for plain records keeps the span in place of the sample's two times.

| A round's coverage at the end of a day of five-minute files (one run) | 0.9.0 | Now |
| --- | --- | --- |
| µs for an append, 40 taps | 155 | 418 |
| The same, 400 taps | 240 | 474 |
| The same, 40 taps of 16 threads | 160 | 189 |
| Seconds for all 184,000 files of those, as after a failover | 5.4 | 10.5 |

The hundredth round cost no more than the first ones. It does grow with a tap's files, whose lists a round copies, as it did before. Those 40 taps' crowds take 513 bytes.

Real rotations of tcpdump and of a dumpcap on two interfaces, whose files met by up to 134 ms, were not told of by the rule. All eight real restarts were.

## What is left

- **The rule gives a needless note to 5 of 600 harsh simulated rotations.** In each, a writer that empties two queues in turns is further out of order across a rotation than within either file. A fixed second's slack would end that, and hide every restart of under a second.
- A replayed file's later run is now stray until it has a tenth of the largest, as a closed file's is. A day that lies wholly in such a run needs `send --done`, even if the run becomes real afterwards.
- If a file has two empty hours in one day, a small run between them that began on an earlier day is stray again once the next begins.
- A restore offers no receipt without hours again. If the later day kept the append and the earlier one lost that receipt, its needless gap is back.

## Changed tests

No fault test changed. Three expected failures now pass. `test_files_of_one_tap_that_cover_the_same_time_are_named` and `test_capture_threads_get_no_warning_of_a_double_count` asked for the names of overlapping files and for no note on undeclared threads. They now ask for the note, and for none once the threads are declared. A share's hours grew past what `test_few_copies.py` allows in one key, so a key now holds 500 shares and not 700.
