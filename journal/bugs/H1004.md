# H1004: A day that is filled again with the same file is never signed off

- **Found by** an independent tester.
- **How it showed:** A followed file had also been sent by hand after midnight.
- **Cause:** The cluster counted that longer copy, and the ledger didn't know of it.
- **Fix:** `send` notes its length, even of an open file. Counting only each day's own packets on both sides would change what stored days remember of their deletions.
- **Test:** The second of `tests/client/test_refilled_days.py`.
