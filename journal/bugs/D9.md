# D9: a stale read could make the audit stop a sound etcd member

- **Found by** a review against the documents of etcd, POSIX and aiohttp.
- **How it showed:** It wasn't run on etcd.
- **Cause:** The audit compared the revisions of plain reads, which can be stale after a pause.
- **Fix:** It takes them from a request that goes through the log.
- **Cost:** Three entries in etcd's log for each audit.
- **Test:** `test_a_stale_read_does_not_make_a_member_seem_damaged`, in `tests/ops/test_etcd_membership.py`. Its members are stand-ins.
