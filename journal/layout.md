# Where the source's lines are

`control/` had 60 files in one folder, and `client/` 35. One commit (`2e12b706`) grouped them into folders, whose order `tests/test_layers.py` checks, and put the migration in `format1/`.
The aim was also to end at about 63,000 lines of Python in `src/`. **That was missed by about 9,000.**

## The count

| Package | 0.6.0 | `baf2ea2b` | Growth | What came |
| --- | --- | --- | --- | --- |
| `analysis` | 13,357 | 16,500 | 3,143 | Questions in a tree, ranges of hours, groups, new links, the new `hunt`, and reading bytes |
| `control` | 8,967 | 10,245 | 1,278 | Slow nodes, passes over bytes, and archiving |
| `node`, `server`, `work` | 8,987 | 10,246 | 1,259 | Pushed slices, indexes, passes, and readers' roots |
| `format1` | | 1,238 | 1,238 | It was moved out of other packages, whose growth is that much larger |
| `client` | 5,952 | 7,031 | 1,079 | Fast and far taps, and proxies |
| `plan` | 3,282 | 4,306 | 1,024 | Additions, bands' pages, and shared packets |
| `generate` | 1,048 | 1,871 | 823 | Lifelike sites |
| `protocol` | 2,284 | 3,019 | 735 | Machines' keys, and new messages |
| `archive` | | 675 | 675 | Archives |
| `cli` | 2,405 | 2,994 | 589 | The new commands and options |
| All others | 12,698 | 13,818 | 1,120 | |
| **Total** | 58,980 | 71,943 | 12,963 | |

Of that total, 47,383 lines are code, 6,745 imports, 5,594 docstrings and comments, and 12,221 blank.

## What was searched for

The aim allowed 4,000 lines for all new features, and counted on new designs to delete old ones. They did delete them, but were as long. So we looked for what could go with no change of behaviour:

| Search | What it found |
| --- | --- |
| Vulture, and names that no module imports | Three lines of dead code. The rest is public, or is called by a library or a benchmark |
| Coverage of `analysis`, `capture` and `generate`, by 2,664 quick tests | They run 97% of 15,705 statements. Vulture finds a caller for all but the public ones of the functions that they don't reach |
| Runs of four or more like lines | 166 pairs. The first hundred are nearly all imports, options and lists of fields |
| Functions with like syntax trees, of 3,479 | One real pair of any length: the two profiles' `write_files`. One loop now serves both, which saves 25 lines |
| Code that only benchmarks use | About 100 lines, mostly in `generate`. `check.ask` stays, since `bench.day` reads each release through that release's own copy. `late_files` and `sparse_files` rest on their module's private parts |

We did not read all of the source for special cases, so some may remain. But no search suggests that 9,000 lines could go without features. Even the whole migration from format 1 and the Python algebra would save only 3,300.

## Long files

Two files had over 500 lines, and each had several jobs. Splitting them cost 151 lines, mostly of imports.

| Was | Now |
| --- | --- |
| `protocol/api.py`, 629 | A package of the same name, with a module for each family of calls. No import changed |
| `client/cluster.py`, 525 | `Requester` chooses the nodes to ask. `Reader` adds manifests, tiles and jobs, and `Cluster` the rest. They inherit, since subclasses replace `call` for all three |

The longest are now `store/blobs.py` (496), `client/send/watch.py` (473) and `control/state/slot_plans.py` (470).
