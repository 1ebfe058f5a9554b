# D7: versions of etcd that can lose a write were accepted

- **Found by** a review against the documents of etcd, POSIX and aiohttp.
- **How it showed:** It wasn't run. By etcd's changelogs, a single member before 3.4.21 or 3.5.5 can lose an acknowledged write, and a crash in a defragmentation before 3.5.6 can leave members different.
- **Cause:** Only 3.5.0 to 3.5.2 were known to be unsound.
- **Fix:** Those versions are refused. Before 3.4.38, 3.5.23 and 3.6.5, a defragmentation that meets a snapshot can still damage one member. They are accepted, since distributions ship them, a defragmentation happens only at the quota, and the audit replaces a damaged member.
- **Cost:** A site on a refused version must upgrade etcd first. conda-forge's build is 3.4.16, so CI runs the catalog's tests only on the distribution's etcd.
- **Test:** `test_a_node_refuses_an_unsuitable_program_at_once`, in `tests/ops/test_etcd_program.py`.
