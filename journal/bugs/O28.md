# O28: `cluster drain` said that a control node could go when that stopped the cluster

- **Found by** an independent tester of the operator's tools.
- **How it showed:** The second of three control machines was drained and switched off, and the cluster answered nothing.
- **Cause:** A drain counted only copies of data.
- **Fix:** It is refused unless the other control nodes in service are a majority of etcd's members.
- **Cost:** None.
- **Test:** `test_a_drain_is_refused_if_the_catalog_needs_the_node`, in `tests/simulation/test_membership.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
