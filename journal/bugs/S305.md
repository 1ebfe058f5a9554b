# S305: stalled readers of `whole-blobs` are under no limit on memory

- **Found by** an independent tester of overload and security.
- **How it showed:** 1,500 downloads that weren't read added 3.1 to 4.8 GiB to a one-core node.
- **Cause:** The route reused the handler for peers, which bypasses the limits on replies.
- **Fix:** It goes through `Replies`. The same readers now add 294 MiB.
- **Cost:** `archive` gets its blobs in smaller writes, which wasn't timed.
- **Test:** `test_stalled_readers_of_a_whole_blob_hold_little_memory` in `tests/cluster/test_readers.py`.
