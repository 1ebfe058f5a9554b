# Count records, and turn whole files away on exact proof

Releases 0.8.0 and 0.9.0 tried to count a frame once if two of a tap's files had it. This replaces that rule.
The loser is commit ee06403b: its matching, collating and guessing of writers (`plan/matching.py`, `plan/writers.py`, `work/collating.py` and their like), with `experiments/overlap_rules.py` and `experiments/restarted_tcpdumps.py`.
[overlapping-files](overlapping-files.md), [telling-writers-apart](telling-writers-apart.md) and [shared-packets](shared-packets.md) record how it grew.

## The problem

Each threshold of that rule bred bugs in both directions, and no further one could end them. A study made these pairs of files with `editcap` and `tcpdump`. Each pair is equal byte for byte in two worlds whose right answers differ.

| One world | The other | Right answers |
| --- | --- | --- |
| A rotation between a mirror's two copies | Slices with one packet in common | 2,001 or 2,000 |
| A rotation before a second queue's copies of 500 packets | Slices with 500 in common | 2,500 or 2,000 |
| Two ports during a failover | A restart with an overlap | 2,400 or 2,000 |
| A quiet port that gets only broadcasts, with equal stamps | A filter for broadcasts | 2,193 or 2,000 |
| Two rotations within one tick of a flood | A file that is sent twice | 2,000 or 1,000 |

## The options

The study scored each rule on 680 seeded taps, which `tests/support/client/scenes.py` now makes. A cell is exact / too many but told / refused / silently twice / silently lost, against the frames that reached a capture port.

| Rule | One writer (200) | Threads and interfaces (80) | Merges, slices and filters (280) | Restarts (120) |
| --- | --- | --- | --- | --- |
| Release 0.9.0 | 179/0/15/0/6 | 65/0/15/0/0 | 264/0/13/3/0 | 104/0/6/7/3 |
| Only identity and beginnings | 200/0/0/0/0 | 80/0/0/0/0 | 11/0/0/269/0 | 0/0/0/120/0 |
| Each instant of a stream has one file | 100/0/0/0/100 | 52/0/0/0/28 | 130/0/0/69/81 | 41/0/0/7/72 |
| Runs of 100 equal records count once | 198/0/0/0/2 | 80/0/0/0/0 | 116/0/0/163/1 | 15/0/0/104/1 |
| Every equal record counts once | 143/0/0/0/57 | 37/0/0/0/43 | 234/0/0/39/7 | 58/0/0/57/5 |
| **Records, with whole files turned away** | 200/0/0/0/0 | 80/0/0/0/0 | 167/66/35/12/0 | 3/100/0/17/0 |

Release 0.9.0 was better at users' mistakes, and paid for that with 36 of 280 taps that did nothing wrong. A real dumpcap's rotations lost 1,664 packets under it.
The last rule was chosen because no threshold in it can remove an acknowledged record. Its one premise is that a writer is never over a second out of order. Its price is that a restart's overlap counts twice, which the tap's set-up makes impossible and readers are told of.

## How the guard works

[guard-pages](guard-pages.md) has how its work was later divided, and how a file is put together.

- **The coordinator can only acquit** (`plan/guard.py`). One marked record of the upload that every receipt of its time lacks shows that it is no copy. One marked record of a counted file that the upload's sample lacks shows that it is no merge. So do the hours' counts and seconds.
- **A worker convicts** (`work/proving.py`). It first seeks one marked record, and then pairs 64-bit prints of all of them, in slices of time of up to 8 million. A proof needs as many pairs as the receipt has packets, so a record that a reading misses can only let the file count.
- **Two that arrive together.** A worker's findings name the uploads that it has compared. The coordinator looks again at each offer, and asks again if another has come. Nothing of a finding is stored, so a takeover changes nothing.
- **A file is judged as a whole.** Its receipts in all days, its appends and its early copies are one file. Otherwise a restart would be a merge for having all of one append, or all of one day's part.
- **A hole counts as held.** A slice of a file from which 0.9.0 left packets out is a copy, although those packets count with another writer's stamps.

`bench.admission` gave these, in one run on a busy machine. The figures of 0.9.0 are the study's, from that release's bench, which offered each append as a whole file.

| An upload | The coordinator's CPU, ms | Readings | 0.9.0, ms |
| --- | --- | --- | --- |
| An append or a whole file, among 300 listed taps | 0.07 | 0 | 0.37 |
| An append, among 300 unlisted taps and 200 long files | 0.06 | 0 | |
| An append, among 40 listed taps of 16 threads | 0.16 | 0 | 3.6 |
| The same, with threads of sizes 400 to 1 | 0.25 | 0.1 | |
| A whole small file, among 300 unlisted taps and 200 long files | 27 | 51 | 49, and 293 readings |

So 1,600 appends a second from taps of 16 threads would take a quarter of the coordinator's core for judging (projected).
Trying only the lowest mark in place of 16 took the last row to 15 ms, but nearly quadrupled the uneven threads' readings, so it wasn't kept.

The study's fuzzer compares `build` with a plain model of the rule: totals, copies, refusals and the note to readers. Release 0.9.0 departed from it in 402 of 680 builds. None of 680 fresh ones does now.
On the files of a real tcpdump and dumpcap, `build` gave the model's totals in all 14 cases.

## What was tried and failed

- **All candidates for a merge in one pass.** A merge of 719 counted rotations and one more was still being read after 30 s. One file is proof enough, and the hours' counts show that it is no copy. It now takes 1 s, and a true copy of 720 rotations 2 s (one run each, on three local nodes).
- **An early copy as a file of its own.** Two interfaces that begin with the same few broadcasts made the second a merge of the first one's early copy.
- **Judging only the day that is filled again.** The simulation found an acknowledged file turned away after a deletion, since another had all its records on that side of midnight. A file that counts in another day is now no copy.
- **`build` judging each file as soon as it was counted.** A file that needed a reading was overtaken by a smaller one, so 4 of 680 seeded builds kept another file of a pair than the model did. It now judges them from the largest down. A fifth departure, at seed 200319, is the fuzzer's: it gives two files one name, and so overwrites one.
- **No refusal for likeness at all.** A capture that had gone before it was migrated from format 1 has no identity, so its pcapng form would have counted again. Files of its time still need `--separate` (`plan/old_digests.py`).

## What operators' mistakes then showed

Each of these counted packets twice, and was found with `build`, `editcap`, `mergecap` and `tcpdump -r`. In each, the guard had looked at only a part of a file.

| Steps | Counted, of 2,000 | Cause | Now |
| --- | --- | --- | --- |
| A filter that first drops packet 300, and then its source. Or one thread's file, and then its merge with a later thread | 3,698 for the filter | The shared beginning was no part of the upload, so it lacked some of the other's records | The whole upload is searched, unless it begins with all of the other |
| A slice over midnight, `delete` of one day, and then the source | The slice twice in the other day | A file with a missing day was passed over | What is left is read, and its marks stand for the rest |
| The source, `delete` of one day, the slice, and the source again | 2,600 | The slice had new records, and the source was no copy | The slice is refused if it is a copy outside the days that the source has lost |
| A slice of a file's stray run, as of a quiet link's night, in either order | The slice twice, and **no note** | Strays crossed nothing | A file's time can cross a run of the other's strays. Two runs of strays still can't, since all of a recorder's files may have the same fillers |
| A file A, and then A followed by a sorted merge of A and B, as from `mergecap -a` | A twice | The first row's fix passed over any file that the upload begins with, though what it added had all of that file | The upload's rest is searched. By the contract the shared beginning counts once, and the rest is judged as a file |
| The source of an expired file that had been sent twice as it grew | The file twice | Both receipts had one mark, which was then sought twice | Marks are a set |

For the third row, reading the source's own bytes in the deleted day would be exact, but a followed file's appends go with their day. So a real overlap whose records before midnight are all the other's is refused too, until the day is filled again.
Letting an append's time reach to its parent's latest second was tried too, for a followed file that goes back to another's first second. It caught only an append that began exactly at the step back, so it wasn't kept.

## Stored holes

Receipts of formats 5 and 6 keep their holes, and a longer copy inherits them. A restore used to work them out afresh by reading. It now applies the recorded runs alone (`control/restore/kept_holes.py`), and offers each day by itself.

| A restored capture leaves out | Wrong in 1,230 joins of histories that 0.9.0 wrote |
| --- | --- |
| A run, if the day has the other file and that adds any of it | 35, all too many: the day had only an early copy of the other file |
| Its recorded holes, and each record whose pair the day adds through any copy | 0 |

`tests/releases/0.9.0-overlaps.tar.xz` has 39 of those histories, and a folder, a node and an archive with holes on both sides of a midnight.
Where a day adds only part of a run, the nth record of one file is taken to pair with the nth of the other. If the writers had them in different orders, the total is still right, but a few cells at that edge may not be.
Two histories that each took one of two overlapping files have recorded no run, so both files now count.

## The old bugs

| Verdict | Bugs | Why |
| --- | --- | --- |
| Ended | P703, P525, P442, J501, and the loss in P528 | Nothing is left out for resembling another file |
| Ended | P522's refusal, P622, P624, P706, P524, J432, J314, and P303's half about a capture that has gone | No file is refused for likeness |
| Ended | H504 | See above |
| Ended for new files | H701 | A new receipt has no hole that rests on another file |
| **Only redefined** | J302, T428, J301, H505, P731, P732, H604, H601, H702, P527, J305, and the double counts in P528 and P522 | The frames still count twice. They are now two records by the rule. Most are told. J302, T428 and P731 can't be, and H604, J305 and a few packets at midnight aren't |
| Newly twice | A restart's overlap, overlapping slices, a snapped or redated copy, an `editcap` copy that rounds binary times (P6), a slice of an expired file | 0.9.0 counted these once or refused them |
| Newly refused | A source after its slice. The end of a followed file, if another interface of its tap has just those records with equal stamps | The files are what a merge and a copy are |
| Unchanged | J450 | A real copy or merge must still be read |

## A rough day on 200 nodes

`bench.rough_day` sends 40 taps' files to 200 local nodes at once, and kills the coordinator and three other nodes three times. The taps have mirrors, threads, restarted writers and stray times. Six are followed by watchers, files go again under other names, and each tap ends with a slice and a merge. The machine's 32 cores were busy with other work, so its times say little.

| Run | Packets | Hourly cells | Wrong cells |
| --- | --- | --- | --- |
| The defaults, at 5f27dd93. Most files were in before the second kill | 25,389,799 | 4,349,313 | 0 |
| `--seed 1 --files 120 --packets 30000000`, on the same code | 37,585,333 | 6,191,329 | 30 |
| The same with the guard's later fixes, and without such beginnings as are described below | 37,585,333 | 6,191,329 | 0 |
| The second run's files on nine nodes, with the mended truth. The same file was turned away | 37,585,296 | 6,191,329 | 0 |

The second run's truth was wrong. An early copy had all but the last 37 records of a file, and those lay in the next writer's overlap. So all that the whole file would add was counted already, and it was turned away as a copy, with that message. The bench had counted the 37 twice. The first mending sent no beginning that long, and a second reader objected, since that avoids the case. The workload is now the first again, and the truth leaves out such an end only if its file got no acknowledgement.

## Changed tests

Each asserted the old rule, and was replaced by one that holds the same workload to the new.

| Test | Before | Now |
| --- | --- | --- |
| `tests/faults/judge_copies.py` | A refusal needed three quarters in common, and such files weren't both to count | A refusal needs the exact proof that it claims, and a file and a part of it don't both count, unless the file had expired first |
| `Tap.twins` in `tests/faults/taps.py` | Two forks, which that rule often refused | The same, and a part that races with the first. Forks alone would leave the check with nothing to do |
| `tests/faults/lifetimes.py` | `send` of a part failed | An upload of it is turned away as a copy. It goes by the library, since a copy doesn't fail the command |
| `tests/faults/copied.py` | No packet twice | Each packet exactly as often as acknowledged records have it, and a provable copy or merge is turned away |
| `tests/simulation/judge.py` and `sets.py` | The same as `judge_copies`, at each snapshot | The same as it is now, at each commit. Each history also has a file and a part of it, so its seeds give other schedules |
| The plants `copy-counted-again` and `sound-fork-refused` | No lookup, and a lower threshold | No lookup, and any record passes for any other. That makes false copies and false merges, and either complaint will do |
| `test_racing_uploads.py`, `test_lost_overlaps.py` | A fork was refused. A salvage lacked a sound file's packets | A slice is. A salvage has them all |
| `test_copy_histories.py`, `test_followed_copies.py`, `test_rewritten_copies.py` | A frame counted once in all of `editcap`'s forms | It counts once for each form at most, and none is lost |
| `test_a_deleted_days_packets_prove_no_copy...`, and the exemption for deleted days in `tests/simulation/judge.py` | A slice over midnight counted whole after one of its source's days was deleted, and so twice in the other | It is refused, a slice within the deleted day still counts, and the judge exempts nothing |

The tests of the matching went with it, as did the scripts of P624, P731, P732, T428, H504 and H701.

## A file that fills a day again

Whether a file has the 100 packets that make it meet other taps' files went by what it adds. So a source with 50 packets in a deleted day met only its own tap's, and 40 packets of another tap's slice counted twice there (`sets` 93059). What its other days count of it now goes into that size too.

The guard took a deleted day to have a file again once it had any part of it, such as the first 15 records that a follower sends afresh. So a sound file was refused as a merge for having the 15 that were left of 200 (`bundles` 10 at b686d64c), and a slice over midnight counted twice in the other day. Now a day lacks a file until its receipts reach as far as each upload that had packets there. Appends that lay wholly in the deleted day leave no such trace, which [N1205](bugs/N1205.md#after-a-deletion) mends.
