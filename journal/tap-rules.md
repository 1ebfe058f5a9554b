# A few rules for a tap's files

Testers found four ways in which `--remove-sent` deleted unsent packets, two in which a mixture was counted, and several in which a day was signed off early.
Three rules replace the special cases. The options below were reasoned out, and only the chosen ones were built.

## Removal needs the cluster's fresh word

The watcher's notes had served as proof. But a day can be deleted after its appends were acknowledged.

| Option | Why not |
| --- | --- |
| Send each closed file whole | It doubles a tap's traffic. |
| Let a mark serve only its own file | It misses a file that is open during the deletion. |
| A new call that asks about a receipt | It would need its own copy of every check that admission makes. |
| An append with no records (chosen) | The cluster takes it only if each of the file's days holds its parent. It costs one tiny upload a file. |

The word lasts three seconds. After that a file with a mark is asked about again. Any other is renamed and sent again: the rename shows first that
it can be removed, so a read-only spool isn't sent over and over.

## Only what the writer has got past is read

| Option | Why not |
| --- | --- |
| Wait until every file is closed | It ends live sending. |
| Never send a last record that ends in zeros | Padding and TCP's urgent pointer make that common, so a quiet tap would often be a packet behind. |
| Trust zeros after a pause | A writer can pause inside a record for any time. |
| Stop where the packets' times step back | It misses an older capture over a newer one, and costs `send` a full parse. |
| `SEEK_HOLE`, or the extents' flags | They go by pages, and by what has been written back. |
| The writer's offset in `/proc`, and otherwise the file's growth (chosen) | A hidden writer leaves a doubt, in which the file waits. |

A file that is seen to grow needs no search of `/proc`, so tcpdump's files cost one or two searches each.

What is left: a hidden writer that overwrites in place, and stalls before it was ever seen to write, passes for a quiet tcpdump after five minutes (two seconds for `send` and `build`).
A closed file that a broken `rsync --inplace` left can't be told from a capture.

## Any doubtful file holds the day

`--done` and the watcher both ask `Unfinished.holds`. Letting only open hidden files hold the day was rejected, since a staged copy is closed before it is renamed.
The price is that a hidden folder of old captures holds their days until it is moved out of the spool. Well-known snapshot and wastebasket folders are passed over.

## Under faults

`tests/client/test_tap_faults.py` runs the real `send --watch --remove-sent` with a full log, through kills, lost notes, a full disk, a jumping clock, a missing folder,
a paused node and a stopped cluster. Its first run found that nothing was sent when no file could be written: `multiprocessing`'s thread pool needs room in `/dev/shm`. Plain threads replaced it.

## Cost

`build` of 8 million generated packets on two cores of a busy machine took 1.94 to 2.03 s, against 1.84 to 1.93 s for 0.5.0, in three runs each. A second run into the same folder was level.
The watcher's costs were not timed: one more tiny upload for each followed file, and a sign-off that waits for one reading of the day's last file.
