# K1050: A file of many days stalls each coordinator

- **Found by** a tester of release 0.10.0.
- **How it showed:** Eight files of 400 days were counted, and a ninth had half of those days. Its `send` still hung after 120 s, and the coordinator changed up to four times.
- **Cause:** The guard asked whether a file crosses the upload once for each day that the upload lacked, and never yielded.
- **Fix:** It asks once for each file, and yields in between. A file is now put together only from the first of its days that is searched: see [guard-pages](../guard-pages.md).
- **Test:** `tests/plan/test_judging_steps.py`.
