# F22: two tests failed every time after changes elsewhere

Status: fixed, in the tests. Developers found both in runs of the quick tests, and the product was right.

| Test | Cause | Change |
| --- | --- | --- |
| `test_no_file_imports_a_test_file` in `tests/test_layers.py` | A new test took its six workers from another test's file | They are in `tests/rounds/pushes.py` |
| `test_heartbeats_stop_even_if_one_has_just_been_asked_for` in `tests/cluster/test_cancelling.py` | The heartbeats began to read the set of quiet nodes, which its mock lacked | The mock has an empty set |

Others failed only in a working tree that was half updated. `test_a_seed_gives_one_history_whatever_the_order_of_sets[drafts]` in `tests/simulation/test_schedules.py` ran during a pull, and the same mix of old and new files gives the same trace. Twenty simulated tests ran with a native library that had not been rebuilt.
