# O96: `publish` and `delete` of a range take its days from a halted catalog, and exit 0 without the others

- **Found by** an independent tester of the operator's tools. It is a variant of [H50](H50.md).
- **Promise:** `publish` returns when all that is acknowledged is readable, and `publish` and `delete` take ranges (docs/commands.md).
- **How it showed:** The catalog is rolled back, and halts. `publish FIRST..LAST` and `delete FIRST..LAST` are started, wait for the restore, and exit 0. A day of the range that the old catalog didn't know is not published, or not deleted, and nothing says so. If it knows no day of the range, they say that none "has captures". `discard` likewise says "Nothing unexplained is kept.", and `usage` lists the old catalog's days with no word of the halt.
- **Cause:** `Cluster.days_in` in `client/cluster.py` takes the days from `get-status`, which a halted catalog answers too, and doesn't look at `halted`. During a migration from 0.4.0 that status has only the days migrated so far, so it needs no fault: `publish` of twelve days then published three, and exited 0.
- **Fix:** `get-status` takes `in_halt`. With "none", it waits for the same proof as any other read, and is refused during a halt or a migration. Ranges and `discard` ask that way. `usage` still answers, since it is needed during a migration, and names the halt.
- **Cost:** None.
- **Test:** `test_no_command_takes_a_halted_catalog_at_its_word`, in `tests/ops/test_false_catalogs.py`. The tester's script passes.
