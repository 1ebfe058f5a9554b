# G1304: a bucket that fell silent during writes held a run for over 13 minutes

Status: fixed, but for a bucket that goes on answering reads.

- **Found by** an independent tester, on `c5a8843d`.
- **How it showed:** The bucket stopped answering at the first blob, and `archive` hadn't ended after 800 s. The manual said about a minute.
- **Cause:** A write that timed out was repeated with a limit of ten minutes, for the sake of slow links. Each queued write then began its own ten minutes.
- **Fix:** The long try is made only if the bucket answers a small read. Once a write has been given up, the run's later ones fail at once.
- **What is left:** A bucket that answers reads and swallows writes looks like a slow link, and holds a run for ten minutes, once. The manual says so.
- **Test:** `test_a_silent_bucket_gets_no_long_write_unless_it_answers_and_then_no_more` in `tests/site/test_bucket_faults.py`.
