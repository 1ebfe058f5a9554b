# J13: every machine held `ca.key` and the first admin token

- **Found by** a review of the project's own records.
- **How it showed:** Whoever took one machine could act as an admin and as any node, and the manual gave no way to replace the authority.
- **Cause:** One `cluster.toml` and one key serve all machines, so that a new one needs no further step.
- **Fix:** In part. `cluster init` writes only the token's digest there, and the manual has tested steps to replace the authority and the nodes' secret.
- **Cost:** None.
- **Test:** `test_no_machine_has_an_admin_token_and_the_authority_can_be_replaced`, in `tests/ops/test_secrets.py`. `test_a_workers_files_are_not_enough_to_reach_the_catalog` there is expected to fail.

Status: open

Every machine still has `ca.key` and the nodes' secret, with which it can call the coordinator as a node, and reach etcd. Ending that takes a certificate for each machine that
something else issues and renews, a right for each kind of call between nodes, and a new way to add a machine. That is a new design, and wasn't attempted.

A second authority for etcd alone was weighed, and not built. Control machines would need two more files, so every script that sets one up would break, and an existing site would have to stop all its control nodes
to change over. A worker's secret would still read every capture, and pass for the coordinator with the other nodes. The manual's table of ports already opens etcd's two only between control nodes.
