# H703: With a bad link between two control nodes, a restart of the third stops the cluster for a minute

- **Found by** the recorded check of an independent tester of the core. Nothing is lost or wrong. Release 0.7.0 wasn't tried.
- **How it showed:** Two of three control nodes couldn't reach each other, and the cluster served on. The third was killed, and was started again at once. It reached both others, but its log said "the control nodes that are further on start first". No upload or call got an answer until it started its etcd, 61 s later. With a sound link the cluster answered after 3 s.
- **Promise:** Service resumes when a majority of the control nodes is back (docs/architecture.md). No document names this minute.
- **Cause:** `cold_start` in `etcd/gate.py` starts only a bare majority, and ranks running members first. The two that run can't elect a leader, so the third waits for `STUCK_S`.
- **Suggested fix:** Have the adverts say whom each member reaches, and start a sound member at once if the running ones can't reach each other. Or name the wait in docs/operations.md.
- **Test:** `tests/finds/core/h703_a_bad_link_keeps_a_restarted_member_out.py`.
