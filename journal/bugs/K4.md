# K4: failures were left out of the log to pass a check

- **Found by** a review of the project's own records.
- **How it showed:** Fault runs failed on "no node logs a traceback". The log then dropped those records altogether.
- **Cause:** Shared work is shielded from its callers. If it fails after the last one has gone, asyncio reports that with a traceback.
- **Fix:** Only `Unavailable` was dropped, which says that a peer was away or busy, and is expected under faults. It is now logged in one line. Every other error keeps its traceback.
- **Cost:** None.
- **Test:** `tests/cluster/test_unread_failures.py`.
