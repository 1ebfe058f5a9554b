# H703: With a bad link between two control nodes, a restart of the third stops the cluster for a minute

Status: fixed.

- **Found by** the recorded check of an independent tester of the core. Nothing was lost or wrong.
- **How it showed:** Two of three control nodes couldn't reach each other, and the cluster served on. The third was killed, and was started again at once. It reached both others, but its log said "the control nodes that are further on start first". No upload or call got an answer until it started its etcd, 61 s later. With a sound link the cluster answered after 3 s.
- **Cause:** `cold_start` in `etcd/gate.py` starts only a bare majority, and ranks running members first. The two that ran couldn't elect a leader, so the third waited for `STUCK_S`.
- **Fix:** The waiting member sees both, so its advert names the one that is least far on. If that has served, and has had no leader for 5 s, it stops its etcd and ranks last at the gate. A bare majority with the furthest member then runs, as after any restart of all. The tester's script got its answer after 10 and 12 s.
- **Why not just start the third sooner:** Commits may be only on it and one other. If its disk went back by a moment, it could elect the member that lacks them. The old wait took that risk after a minute, and the new rule doesn't.
- **Limits:** Members are ranked by the revisions that they have applied, since etcd doesn't give its log's end. That is the [gap of every cold start](../control-majority.md). The rule needs all members present and a sound disk in the one that waits, and otherwise the minute remains.
- **Cost:** One more restart of an etcd member. The first version left that member out until the link was mended ([J1302](J1302.md)).
- **A wrong guess:** The first version took an answer to `status` as the sign that etcd had started. A member without a leader gives none, so nobody gave way.
- **Tests:** `test_a_restarted_member_takes_the_place_of_one_that_a_bad_link_cuts_off` in `tests/ops/test_etcd_stalls.py`, on real etcd, and two of the rule in `test_etcd_gate.py`.
