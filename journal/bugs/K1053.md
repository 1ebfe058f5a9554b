# K1053: a coordinator's full link held up every answer

- **Found by** an independent tester, on release 0.9.0.
- **How it showed:** With 2 Mbit/s on the coordinator's link, a close took 31 s. At `86c66224` the worst of three runs took 11.9 s.
- **Cause:** Its own member led etcd, so it went on committing, and the standbys saw no fault. Only its probes showed one, and they needed the same link.
- **Fix:** The standbys call the coordinator, and knock at its machine. If it fails two knocks and others find it late too, one takes etcd's lead and the term. The worst of three runs now takes 7.7 s, which is still 3 s over the aim. [faults-at-the-peak](../faults-at-the-peak.md) has the figures.
- **A fault of that fix,** found by reading it again: a load that follows the coordinator deposed each in turn. A standby now finds one coordinator unfit a minute at most.
- **Tests:** `test_a_coordinator_that_commits_goes_only_if_its_machine_is_late_for_all` and `test_a_load_that_follows_the_coordinator_does_not_depose_each_in_turn` in `tests/simulation/test_takeovers.py`.
