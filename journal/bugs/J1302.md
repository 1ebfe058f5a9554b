# J1302: after a member has given way, two connected control nodes of three never serve

Status: fixed for a member that has given way. It remains if both ends of the bad link restart.

- **Found by** an independent tester of the fix for [H703](H703.md), before its release. Nothing was lost.
- **How it showed:** The link between control nodes A and B was cut. C restarted, and B gave way and stayed at the gate. A restarted, so B made a partial start with C. Then B was lost, and A and C answered nobody, since their folders had "not been through the same restarts".
- **Cause:** A join needs a hand-over, for which the joiner must itself reach the leader and a follower. B reached only C.
- **Fix:** A member that has given way has forgotten nothing, since its node never stopped. So it starts again as soon as others serve the same history, with no hand-over. The tester's three steps then cost 10, 1 and 20 s, where the release before cost 62, 1 and 19.
- **What remains, by the code:** A node at the bad link that really restarts still can't join until the link is mended. If both do, the same stop can follow, as it could before. The member between them could hand over for them, which was not built.
- **Test:** `test_a_restarted_member_takes_the_place_of_one_that_a_bad_link_cuts_off` in `tests/ops/test_etcd_stalls.py`. `test_a_restarted_member_that_reaches_only_a_follower_joins` is expected to fail.
