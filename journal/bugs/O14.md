# O14: after an abandoned grow, `health` said ok though no control node could be spared

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Stopping one of the three control nodes stopped the cluster.
- **Cause:** etcd had five voters, and each node counted those of its own file. Nothing removed a member.
- **Fix:** Nodes report etcd's own count. A member that none of the others' files names is removed once its node is drained and off. The rule for a cold start still goes by the file: starting more members would let old disks outvote absent ones. So while two such members are off and undrained, a restart of all takes 60 s.
- **Cost:** One local call to etcd every 2 s.
- **Test:** `test_the_members_of_an_abandoned_grow_count_until_they_are_retired`, in `tests/ops/test_etcd_membership.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.

The restart of 60 s is only a cost. It ends by itself, and nothing is lost or answered wrongly, so it has no expected failure.
