# J27: `packets` returned the packets of deleted captures

- **Found by** a review of the project's own records.
- **How it showed:** After `delete --captures`, `packets` went on giving all of them for 29 s, until an audit removed the blobs.
- **Cause:** A reader takes the captures' places from the snapshot's lists, and asked the catalog only after a read had failed.
- **Fix:** The answer that names a manifest says how many of the day's receipts have expired, and a reader doesn't read those.
- **Cost:** One more field in that answer. A reader that opened the day before the deletion can still read what is on the disks.
- **Test:** `test_deleted_captures_are_not_read_though_their_bytes_are_still_there`, in `tests/cluster/test_midnight.py`.

Such a reader gets true packets of the version that it opened. That is only a cost, so it has no expected failure.
