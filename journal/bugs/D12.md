# D12: a replaced machine's old address was remembered for 300 s

- **Found by** a review against the documents of etcd, POSIX and aiohttp.
- **How it showed:** It wasn't run on a cluster. The node would stay down until it was given up on.
- **Cause:** aiohttp keeps a name's address even after a failed connection.
- **Fix:** It is kept for 10 s.
- **Cost:** More look-ups, for new connections only.
- **Test:** `test_a_name_is_looked_up_again_well_before_its_node_is_given_up`, in `tests/cluster/test_peers.py`.
