# J1303: with five control nodes and one bad link, two restarted members keep stopping the catalog

Status: fixed.

- **Found by** an independent tester of the fix for [H703](H703.md). The code is older. Nothing was lost.
- **How it showed:** The link between two control nodes was cut, and two others restarted. They never joined, and 35 s of every 45 had no upload acknowledged.
- **Cause:** A joiner has the leader hand over to a follower. Neither follower could get three votes, so the call failed, and each joiner tried again at once.
- **Fix:** The hand-over is only a means to a new term, whose leader has no record of the joiner's log. The old leader's re-election gives one too. So a failed call no longer ends the join, and the check of the term decides as before. The tester's script then had 8 s of 45 without service.
- **Test:** `test_after_a_hand_over_that_nobody_wins_a_member_joins_only_in_a_new_term` in `tests/ops/test_etcd_stalls.py`.
- **A harness that failed:** The tests' proxy first told callers apart through `/proc`. On a crowded machine five members never got connected through it. It now needs only to refuse the calls to two members. With five real members behind that, four runs of seven had no leader for 60 s: one member's votes never arrived, probably behind forwarded writes on its only route. So this test has no real etcd.
