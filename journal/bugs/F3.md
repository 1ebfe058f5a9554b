# F3: three tests raced their own background work

A tester found these in a full run of CI, in runs on oversubscribed cores, and by logging signals. The product was right in each.

| Test | Cause | Change |
| --- | --- | --- |
| `test_acknowledgements_share_their_writes` in `tests/cluster/test_disk_memory.py` | On Python 3.14, `to_thread` doesn't suspend if its thread has already ended, so there were 3 writes for 2. On one busy core it failed 161 of 400 runs | The first write lasts until all have asked |
| `test_a_run_that_fails_shows_nothing_and_later_runs_copy_only_what_is_new` in `tests/site/test_archive.py` | A day's table is added 2 s after its publication, and came between two copies | Every test of that file waits for the table when it sends |
| `test_machines_set_up_by_init_form_a_cluster_and_grow_to_five_control_nodes` in `tests/ops/test_local.py` | It signalled two ids that it had already reaped. A full run uses 300,000 ids of 32,768, so that could end any process | It forgets them. CI also runs in a namespace of its own, which has four million ids |
