# R16: A forked child hung on a `day.tap(...)` that a thread was adding up

- Found by: an independent tester of the readers and exports.
- How it showed: The child waited for ever.
- Cause: It inherited locks without the threads that held them.
- Fix: The readers' locks are `forks.Lock`, which is free in a child, and so is the count of free cores.
- Cost: None.
- Test: `test_children_get_a_tap_s_own_hours_once_a_thread_has_added_one_up` in `tests/exports/test_forks.py`.
