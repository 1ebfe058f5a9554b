# D5: a grow stood still while any control node was away

- **Found by** a review against the documents of etcd, POSIX and aiohttp.
- **How it showed:** A new control node logged "unhealthy cluster", or "too many learner members" after another had died as a learner.
- **Cause:** etcd adds no member while a voter is away, and allows one learner, which nothing removed.
- **Fix:** etcd runs with `--strict-reconfig-check=false`. That check guards the majority, and here a member is added without a vote, gets it only while it runs, and is removed only when silent. A learner whose node and etcd are both silent is removed, and so is one whose address has changed.
- **Cost:** None.
- **Test:** `test_a_cluster_grows_while_one_of_its_members_is_dead` and `test_a_new_member_that_died_before_it_could_vote_holds_up_no_other`, in `tests/ops/test_etcd_membership.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
