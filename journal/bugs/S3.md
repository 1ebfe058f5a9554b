# S3: many whole-file uploads at once took unbounded memory

- **Found by** an independent tester of load.
- **How it showed:** 400 files of 6 MB at once took a node to 1,148 MiB.
- **Cause:** A node took every upload, and each holds about 3 MiB of buffers.
- **Fix:** Whole files, small files and shards take their buffers from the process's budget, and the rest get status 503 ([limits](../limits.md)).
  Only 64 connections are kept after a large body, since each keeps its buffers ([J17](J17.md)).
- **Cost:** One token can send 41 whole files to a process at once. A `curl` beyond that needs `--retry`, which the manual's example has.
- **Test:** `test_a_crowd_of_whole_files_is_taken_in_turn` and `test_only_some_connections_are_kept_with_the_buffers_of_a_shard`, in `tests/cluster/test_limits.py`.
