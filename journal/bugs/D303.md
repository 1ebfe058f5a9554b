# D303: One silent connection fails `archive`

- **Found by** a review of the code.
- **How it showed:** One request got no reply, and the run failed with no second try.
- **Cause:** No limit on silence was shorter than the time for retries.
- **Fix:** A read is repeated after 15 s of silence, within 45 s. The library repeats no conditional write that timed out, so `create` does that once: first with a limit that grows with the size, and then with ten minutes.
- **Cost:** A run waits 45 s for a bucket that is away, not 30. A write slower than about 70 kB/s may be sent twice.
- **Test:** `test_a_request_that_gets_no_reply_is_made_again` in `tests/site/test_bucket_faults.py`.
