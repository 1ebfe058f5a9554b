# J317: a restarted majority of control nodes can halt for a restore

- **Found by** a failure of CI, which a review of the project's records repeated in 2 of 48 runs.
- **How it showed:** Two of five members were dead. One of the others was restarted, and then all three were. They waited for good, since "the etcd folders have not been through the same restarts".
- **Cause:** Reading showed two moments in which sound folders disagree about a partial start. A test was built for each, and both failed. Twenty more runs of the original test all passed on the old code, so it isn't known which of them CI met.
  1. A member whose etcd kept running never passes the gate. It voted at once, but recorded the start only when it next saw an advert. By then the start could have its name, which ends the first member's vouching.
  2. The first member to start could lack the last start's name, which its partners had recorded. With its raised number and fewer names it then matched none of them.
- **Fix:** A partial start is on every partner's disk before that partner can vote in it. The starter waits until its running partners advertise the number (`awaits_partners`), and they record it even if their etcd doesn't answer yet. A starter also takes the names of those that it starts with. Only a start's partners take its number from an advert now, where any running member did.
- **Cost:** A partial start beside running members begins one of their looks later, which is 0.5 s, or a few seconds beside silent machines.
- **Tests:** `test_a_member_that_kept_running_has_recorded_a_partial_start_before_it_begins` and the one after it, in `tests/ops/test_etcd_member.py`, and two cases in `test_etcd_gate.py`. The test that failed in CI is unchanged.
