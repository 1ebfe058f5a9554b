# D6: etcd couldn't start again after a commit of over 10 MiB

- **Found by** a review against the documents of etcd, POSIX and aiohttp.
- **How it showed:** etcd 3.4 accepted the commit, and then couldn't read its own log.
- **Cause:** The limit was 16 MiB, and an upload's size left out the records of its days.
- **Fix:** The limit is 9 MiB. An upload is refused if its receipts and its days' records pass 8.5 MiB.
- **Cost:** None for files that were accepted before, unless their days' records pass 0.5 MiB.
- **Test:** `test_a_member_starts_again_after_the_largest_commit`, in `tests/ops/test_etcd_program.py`. Also `test_a_file_whose_days_have_records_that_fit_in_no_commit_is_refused`, in `tests/records/test_limits.py`. `test_records_of_very_different_sizes_are_read_whole` made one commit of 15 MB, and now writes the same records in two.
