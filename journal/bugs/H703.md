# H703: With a bad link between two control nodes, a restart of the third stops the cluster for a minute

- **Found by** the recorded check of an independent tester of the core. Nothing is lost or wrong. Release 0.7.0 wasn't tried.
- **How it showed:** Two of three control nodes couldn't reach each other, and the cluster served on. The third was killed, and was started again at once. It reached both others, but its log said "the control nodes that are further on start first". No upload or call got an answer until it started its etcd, 61 s later. With a sound link the cluster answered after 3 s.
- **Promise:** Service resumes when a majority of the control nodes is back (docs/architecture.md). No document names this minute.
- **Cause:** `cold_start` in `etcd/gate.py` starts only a bare majority, and ranks running members first. The two that run can't elect a leader, so the third waits for `STUCK_S`.
- **Not fixed.** One fix was considered, and not built: have the adverts say whom each member reaches, and start a sound member at once if the running ones can't reach each other. It isn't safe.
  During the bad link, commits are only on the third member and one other. A disk counts as sound if it isn't behind its last advertised revision, so one that went back by a moment passes. It would then elect the member that lacks those commits.
  The wait lets a link that heals elect the best log first. After `STUCK_S` the same risk is taken, and the nodes halt a catalog that has lost commits. So a shorter wait only trades this stop for more such halts.
  docs/operations.md names the wait.
- **Left to try:** Have the running members advertise the ends of their logs, and let the third vote only for the longer. etcd has no such control, so the gate would have to stop the member with the shorter log.
- **Test:** `tests/finds/core/h703_a_bad_link_keeps_a_restarted_member_out.py`.
