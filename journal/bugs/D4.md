# D4: etcd sent its members' traffic to a proxy that the environment named

- **Found by** a review against the documents of etcd, POSIX and aiohttp.
- **How it showed:** The cluster never served, and no log named the proxy.
- **Cause:** Only variables that begin with `ETCD` were kept from it.
- **Fix:** So is every one that ends in `_proxy`, in either case.
- **Cost:** None.
- **Test:** `test_etcd_is_told_of_no_proxy`, in `tests/ops/test_etcd_program.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
