# D11: versions of aiohttp that repeat half a PUT were accepted

- **Found by** a review against the documents of etcd, POSIX and aiohttp.
- **How it showed:** It wasn't run. `pip wheel` takes no notice of the lock file.
- **Cause:** The requirement was `>=3.14`.
- **Fix:** It is `>=3.14.5,<3.15`.
- **Cost:** A newer series needs a new release.
- **Test:** `test_no_aiohttp_is_accepted_that_repeats_half_a_put_or_may_have_another_parser`, in `tests/cluster/test_peers.py`. It checks only the requirement.
