# Checking 0.10.0 against earlier releases and earlier faults

A tester who wrote none of this release checked four things at `82ad289e`: the scripts that showed the faults of 0.7.0 and 0.9.0, an upgrade from 0.9.0, every released format, and installing.
The nine scripts of overload ran at `7835ba78`, and the upgrade again at `8688dbbc`. **None showed a loss or a wrong answer,** so no source changed. Everything ran on one machine, on five shared cores.

## The scripts of earlier faults

There are 67 scripts for 0.7.0 and 28 for 0.9.0. Each ran in a network namespace of its own. 83 were right as they stand, and the other twelve were right as adapted copies. Their controls weren't run, and nor was 0.7.0's recorded check, which [the fault runs](fault-runs.md) replace.

Two of the 83 needed a second run. The first had nine scripts and three other jobs on the five cores. There P304's uploads cost 0.8 s of CPU at first and 1.9 s at the end, with 0.6 to 4.5 s in between. With less load they cost 0.39 and 0.31 s. `r9_many_sent_files` was stopped unfinished, to free the cores.

| Script | Why the original isn't right | What the copy demands |
| --- | --- | --- |
| J301 | [Every record now counts](counting-records.md), so 500 packets count twice | Exactly the 600,500 records, and a caveat of the overlap |
| J302 | The same. Two filters of one capture can't be told from two links | Exactly the records of both files |
| C305, O306 | They replace a disk, which now [needs `cluster new-disk`](empty-disks.md). Without it the restore is refused, and the node waits | The same, after that command |
| O308 | The archive no longer prefers the larger of two lives, and refuses its readers | A refusal that names both lives, and every cell after `--choose` |
| T302 | Its day of 1970 no longer expires | The same, after eight runs of `archive` |
| T303, T304 | They learnt of an expiry from a reader's refusal, and nodes now answer from the archive | The same. They learn of it from `archive` |
| `unmounted_disks` | `cluster up` refuses the three empty folders | The nodes are started singly, and take no upload. Once the disks are back and the files sent again, all 620,000 packets are there |
| `site_loss_takes_today` | By default it still shows: an archive has only published days | All 20,000 packets, with [`--until-archived`](tap-ledger.md) |
| `age_rule_stops_archive` | It empties the archive, which then [looks unmounted](archive-home.md). `health` says so | The next day is copied, if the archive's id is left and `--age-rule` given |
| `r1_own_uploads` | It runs the old manual's dumpcap line, which still records its own uploads: 60 MB in 8 s, with no warning | Under 1 MB in 60 s with [`tap record`](tap-setup.md). It was 0.1 MB |

The originals of J302 and T302 were known to be outdated, and weren't run. The copies of J301 and J302 ask for what the new rule promises, which is less. The last three copies take the manual's remedy, so they say nothing of a site that doesn't.

## An upgrade from 0.9.0

Release 0.9.0 ran six enrolled nodes in three zones, with three members of etcd, five tokens of which one was revoked, an archive and a backup.
It had five published days with 2.7 million packets. One had expired into the archive, one no longer had its captures, one had two versions, and three had overlapping files that 0.9.0 counted once.
Two watchers were following open files of a sixth day, and those files grew throughout. The nodes were upgraded first, then one watcher, and the other watcher later, after a `kill -9`.

| Check | Result |
| --- | --- |
| 51 questions to the cluster and 26 to the archive, before and after | The same values and messages, but for new fields and the changelog's whole times |
| The open day | Both watchers signed it off. All 35,000 packets and their bytes are right, by tap too, and `verify --deep` agrees |
| Every file sent again with no notes, and the uncompressed ones also gzipped under other names | No new packet. The expired day refuses its files |
| `rebuild` of two old days, and every file sent again | The same packets and bytes, and no new packet |
| A late file for the day without captures | Every cell is right |
| Tokens | Each has its old rights, and the revoked one is refused |
| The catalog wiped, and restored with 0.9.0's backup given | The same days, versions and tokens |
| 0.9.0's archive taken into a new cluster, and every file sent again | Every cell is right, and no day that was taken back gains a packet |

The check first demanded that a second sending makes no version, and failed. A file that went as appends and is then sent whole gains a receipt of no packets, so its day gets a version with the same counts. Release 0.9.0 does the same by itself, so the check now allows it for that day.

## The released formats

The heads of the catalogs in `tests/releases/0.4.0.tar.xz` to `0.9.0.tar.xz` say formats 1 to 6, so each format has a sample. `0.10.0.tar.xz` adds format 7, in 356 kB.
The folder's tests gave 325 passes, and the expected failure of [O24](bugs/O24.md).

In an earlier run, beside the nine scripts, `test_nothing_is_given_up_that_an_absent_node_may_have` missed its wait of 60 s. That wait includes the migration's fixed 30 s for absent nodes, and took 36 s when it was timed.

## Counting, and installing

The fuzzer of [the counting rule](counting-records.md) ran 170 builds from seed 7104900, and none departed from its model.

A wheel, an sdist and a git URL were each installed in a new environment, away from the source. Each had every file of `src/hypersum` but the C sources, byte for byte. Every module imports, or lacks only the `algebra` extra.
Each ran `hypersum demo` and the README's commands, wrote the dashboards, and served the console's page and the scripts and styles that it names.

`make test` passed in a fresh copy, without root, on two cores and Debian's Python: 4,034 tests in 11 minutes, after 2 for the build and the linters.

## Left as it is

For about three seconds after a whole site restarts, `status` counts nodes with empty folders as up, though their rows say `empty disk`.

The upgrade, the fuzzer on new seeds and the three installs were repeated at `ca0e6d9e`, and were right.
