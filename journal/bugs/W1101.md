# W1101: The last release's recorder is not seen

- **Found by** an independent tester.
- **How it showed:** A new recorder started on the interface of a running one of 0.10.0.
- **Cause:** The fix of [U1002](U1002.md) renamed the lock.
- **Fix:** The old lock is taken too, but shared, so that it still keeps no other network's recorder out.
- **Test:** `test_the_lock_of_release_0_10_0_keeps_a_recorder_from_starting` in `tests/ops/test_recorder.py`.
