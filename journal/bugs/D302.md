# D302: One unreadable object stops all days

- **Found by** a review of the code.
- **How it showed:** A file that couldn't be opened, or an object in cold storage, ended the run.
- **Cause:** As [D301](D301.md).
- **Fix:** A failed read fails its day and names the object, unless a listing then fails too. It is never taken for damage, so nothing is mended on a guess.
- **Cost:** A bucket that goes away during a read is waited for twice.
- **Test:** `test_a_file_that_cannot_be_read_fails_only_its_day` in `tests/site/test_archive_damage.py`. `tests/site/test_bucket_faults.py` has the same for a bucket.
