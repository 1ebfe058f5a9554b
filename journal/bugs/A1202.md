# A1202: a stopping node logged a traceback for a shard that was still arriving

Status: fixed.

- **Found by** the [recorded check of 0.9.0](../fault-runs.md#the-recorded-check-of-release-090), and again by an independent tester after a SIGTERM.
- **Cause:** aiohttp's shutdown sets an exception on a request's body. If the body's last byte came after that, `give_back` in `server/bodies.py` read from it, and the exception left a callback of the event loop.
- **Fix:** `give_back` doesn't feed the parser for such a body. A stopping server's parser takes no more bytes anyway.
- **Test:** `test_a_body_that_ends_after_a_stopping_server_has_cancelled_it_raises_nothing` in `tests/upload/test_bodies.py`. It sets the exception itself, and no real stop was repeated.
