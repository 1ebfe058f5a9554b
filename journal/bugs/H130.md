# H130: `health` said ok while a bad link between two nodes refused uploads

- **Found by** an independent tester of the cluster's core, with [H66](H66.md).
- **How it showed:** Of three nodes, the two that didn't coordinate couldn't call each other. A whole file that either was given got 503. In the simulation, a large file that the third was given took up to 51 s. Days were published, and `health` said ok throughout.
- **Cause:** A node reported only that it could call nobody, or not the coordinator.
- **Fix:** After a call to a node that is up has failed, the caller pings that node every 5 s until it answers (`Links`, in `node/reach.py`). After 15 s, `health` names both ends as `bad-link`.
- **Cost:** One more field in a node's report. The link is known only once a call has needed it, and is not checked during a backlog. Nothing goes around it, since that would take a relay for streams. To count one end as down would refuse all uploads in a cluster of three.
- **Test:** `test_health_names_a_bad_link_between_two_nodes_until_it_works`, in `tests/placement/test_bad_links.py`.
