# D306: Requests for a bucket obey `HTTPS_PROXY`

- **Found by** a review of the code.
- **How it showed:** They went to that proxy, though the manual says that it isn't read.
- **Cause:** The S3 library reads it unless it is given a proxy.
- **Fix:** It is given one that applies to no host. `AWS_PROXY_URL` names a real one.
- **Cost:** A site that relied on the variable must set `AWS_PROXY_URL`.
- **Test:** `test_only_a_proxy_that_is_named_for_buckets_gets_their_requests` in `tests/site/test_bucket_faults.py`.
