# J25: a stopping node used its closed HTTP client

Status: open in part. The segmentation fault has not been seen again or traced, so it has no test.

- **Found by** a review of the project's own records.
- **How it showed:** It logged a traceback, and answered 503.
- **Cause:** aiohttp raises `RuntimeError` on a closed session.
- **Fix:** Such a call fails as unavailable. The same record names one segmentation fault in a library, in a simulation that was short of memory. That left nothing to go on, and is still untraced.
- **Cost:** None.
- **Test:** `test_a_call_from_a_node_that_is_stopping_fails_like_any_other`, in `tests/cluster/test_peers.py`.
- **Why the crash has no expected failure:** [Its record](../fault-runs.md) has no traceback, and names neither the library nor the seed. Its tier's seeds 20,000 to 20,049 have passed since bug 45, which used up the memory, was fixed.
  So no input is known that fails. A strict mark on those seeds would itself fail, and a test that starves a process of memory would show some crash, but not that one. No fix is left to try unless it comes again.
