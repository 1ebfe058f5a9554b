# R8: Forked readers of a folder's `day.tap(...)` failed though nothing was damaged

- Found by: an independent tester of the readers and exports.
- How it showed: Up to half of a pool's sums raised `Corrupt` or `Unavailable`.
- Cause: That of [R17](R17.md).
- Fix: That of R17.
- Cost: None.
- Test: `test_children_get_a_tap_s_own_hours_once_a_thread_has_added_one_up` in `tests/exports/test_forks.py`.
