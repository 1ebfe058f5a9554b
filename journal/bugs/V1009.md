# V1009: A missing `ip` is called a missing tcpdump

- **Found by** a reviewer of the code.
- **How it showed:** The message was wrong.
- **Cause:** One `try` covered both programs.
- **Fix:** Each has its own.
- **Test:** `test_a_missing_ip_is_named` in `tests/ops/test_recorder.py`.
