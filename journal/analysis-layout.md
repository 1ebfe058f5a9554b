# The parts of `analysis/`, and where 0.10.0's lines are

## The problem

`analysis/` had 34 loose modules. Some ran beside the tiles and some in the process that asks, and only their imports told which.
Eleven lines probed a store with `hasattr`, `getattr` or a runtime protocol, so `Source` didn't say what a store must do.

## The layout

| Option | Verdict |
| --- | --- |
| Move the node's half below `server/` | Not built. A node would no longer have its runner passed in, but `hunt/` and `kept/` would each be torn in two, since each has both ends |
| A reader's and a node's folder in every feature | Not built. A feature's two ends change together, and are best read together |
| **`shared/`, `jobs/` and `reader/`, with the features on top** | Chosen. Only names and imports changed. The node's half is `jobs/`, since a folder's reader runs it too, and `node/` is taken |

`tests/test_layers.py` refuses a loose module, and any import of `reader/` by the other two. `jobs/` still imports the reductions of `hunt/` and the jobs of `kept/`, since one decoder must know every request.

`Source` now declares `is_cluster`, `perform`, `all_taps`, `narrowed` and `next_measured`, with the defaults of a plain store. `Cluster` states them without inheriting, so that a sender loads no further module.
Checks of a store's class remain where a command uses what only that kind has, such as the coordinator's status.

| Was | Split off |
| --- | --- |
| `scan.py`, 546 lines | It keeps what a scan is. `scanning.py` runs it, and `scan_slices.py`, `key_spans.py` and `summaries.py` have the rest |
| `store/blobs.py`, 522 | `drafts.py`. Reading, damage and the inventory stay together, since they share one account of the disk |
| `tap/follow.py`, 522 | `confirming.py`, which shows that a closed file is just what was appended |

## The count

The aim was to end no larger than 0.9.0. **That was missed by about 11,600 lines of Python.** C grew too, from 4,280 lines to 6,167. Later fixes may add a little.

| Package | 0.9.0 (`ee06403b`) | Now | Growth | What it bought |
| --- | --- | --- | --- | --- |
| `client`, `tap` | 8,089 | 10,185 | 2,096 | One ledger and one pure decision, `--until-archived`, spools that clusters share, and the import of old notes. Some came from `capture` |
| `analysis` | 18,299 | 20,491 | 2,192 | Every question on every column of the table, its export, minutes, and shared scans. The new `hunt` is 350 lines shorter than the old |
| `control` | 11,610 | 13,102 | 1,492 | Batches of appends, retraction, thinning, and the records of archived days |
| `archive` | 1,619 | 2,670 | 1,051 | Aging and thinning, verdicts on a day's lives, and the taps' records |
| `cli` | 3,083 | 4,006 | 923 | `retract`, a tap's setup, minutes, and answers over HTTP |
| `work`, `matrix` | 4,014 | 5,211 | 1,197 | The table: its rows, its steps, sifting and thinning |
| `node`, `server` | 8,874 | 9,953 | 1,079 | Bundles of appends, reading through the archive, and questions over HTTP |
| `store` | 3,112 | 3,619 | 507 | The catalog's records of those features |
| `deploy` | 846 | 1,260 | 414 | Several disks in one service, and a tap's units |
| `protocol` | 3,317 | 3,713 | 396 | The new calls |
| `plan` | 6,641 | 6,769 | 128 | The counting contract, retraction and the table, in place of about 1,800 lines that matched overlapping files |
| `capture` | 5,632 | 5,299 | −333 | What looks at a tap's disk went to `tap` |
| All others | 6,698 | 7,126 | 428 | Half is retraction in a folder |
| **Total** | 81,834 | 93,404 | 11,570 | |

We looked again for what could go with no change of behaviour, as [once before](layout.md):

| Search | What it found |
| --- | --- |
| Vulture, and every use of a member as mypy resolves it | Two functions with no caller, and five members and one module that only tests or benchmarks used. About 190 lines left `src/`, and the moves, splits and new comments added 240 |
| Runs of six or more like lines | 35 pairs, nearly all imports, options and lists of fields |
| Functions with like syntax trees | Three pairs, each of a few lines. Sharing them would tie unrelated classes together |
| Each mention of an earlier release | They read stored data, which must open. `archive/fences.py` is the exception: it makes 0.9.0 refuse a day that it would answer wrongly, so it stays |

Coverage wasn't measured again, and we didn't read all of the source. These stay though only tests and benchmarks call them: `Cluster.metrics`, `fingerprint_keys`, `slot_plans.outcome`, and the parts of `generate` that the earlier search kept.

## Switches that are off

No constant or environment variable turns a second design on. The settings `disk_bytes`, `keep_days`, `keep_hours_days` and `keep_archived_days` are off by default.
So are `--mirror`, `--separate`, `--skip-refused`, `--packets-only`, `--remove-sent`, `--until-archived`, `--max-mbit` and `--shared-disk`. Each has its gain, its reason and its journal entry beside it.
The other flags choose a question or an action, or give an operator's word once, and their help says so.

`--skip-refused` has no entry elsewhere. It is off because a day that is published without a file lacks its packets, and only the user can say that this will do.
