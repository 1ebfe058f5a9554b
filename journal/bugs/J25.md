# J25: a stopping node used its closed HTTP client

Status: open in part. The segmentation fault has not been seen again or traced, so it has no test.

- **Found by** a review of the project's own records.
- **How it showed:** It logged a traceback, and answered 503.
- **Cause:** aiohttp raises `RuntimeError` on a closed session.
- **Fix:** Such a call fails as unavailable. The same record names one segmentation fault in a library, in a simulation that was short of memory. That left nothing to go on, and is still untraced.
- **Cost:** None.
- **Test:** `test_a_call_from_a_node_that_is_stopping_fails_like_any_other`, in `tests/cluster/test_peers.py`.
