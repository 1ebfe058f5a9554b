# J1303: with five control nodes and one bad link, two restarted members keep stopping the catalog

Status: the join is fixed. It is open for real members, whose elections can stall for a minute after the hand-over.

- **Found by** an independent tester of the fix for [H703](H703.md). The code is older. Nothing was lost.
- **How it showed:** The link between two control nodes was cut, and two others restarted. They never joined, and 35 s of every 45 had no upload acknowledged.
- **Cause:** A joiner has the leader hand over to a follower. Neither follower could get three votes, so the call failed, and each joiner tried again at once.
- **Fix:** The hand-over is only a means to a new term, whose leader has no record of the joiner's log. The old leader's re-election gives one too. So a failed call no longer ends the join, and the check of the term decides as before. The tester's script then had 8 s of 45 without service.
- **Test:** `test_after_a_hand_over_that_nobody_wins_a_member_joins_only_in_a_new_term` in `tests/ops/test_etcd_stalls.py`.
- **A harness that failed:** The tests' proxy first told callers apart through `/proc`. On a crowded machine five members never got connected through it. It now needs only to refuse the calls to two members.
- **What is open:** With five real members behind that proxy, all seven runs joined, but four took 68 to 81 s. Where the logs were read, the hand-over left them without a leader, and the waiting members stayed at the gate. In the one that was traced, a member granted its votes and they never arrived. The cause is not known. A guess is that forwarded writes block its only route, since this proxy leaves it no stream to the old leader.
  `test_members_join_though_no_follower_can_win_their_hand_over` runs that case. It is marked as an expected failure that isn't strict, since the stall takes over half of its limit.
