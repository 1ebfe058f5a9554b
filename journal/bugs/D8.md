# D8: a grown cluster might not start on etcd 3.6

- **Found by** a review against the documents of etcd, POSIX and aiohttp.
- **How it showed:** It wasn't run, since no 3.6 was at hand. By etcd's issues, early releases of 3.5 don't store a promotion where 3.6 reads it.
- **Cause:** Nothing checked the step between versions.
- **Fix:** A member's folder records the version that last ran on it. A node refuses to skip a series, or to go to 3.6 from before 3.5.26. A folder that only 0.5.0 or earlier has used has no such record, so the changelog says not to change the series together with this upgrade.
- **Cost:** An upgrade of etcd may take one more round of restarts.
- **Test:** `test_a_folder_goes_to_a_newer_etcd_only_by_the_steps_that_its_makers_support`, in `tests/ops/test_etcd_program.py`. It runs one etcd, which claims each version.
