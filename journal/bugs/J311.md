# J311: callers that time out and ask again starve in the queue for leases

- **Found by** a review of the project's own records.
- **How it showed:** In a simulation, 2,000 senders dropped each call for a lease after 5 s, and asked again. Some had none after three times what the queue needs. The test that showed it had been replaced by an easier one.
- **Cause:** A repeat went to the back of the queue, while the coordinator still worked on the call that it replaced. Once the queue was 5 s long, each answer came after its caller had gone.
- **Fix:** In a backlog, a node keeps a request for a lease going for 5 s after its caller has gone, and a repeat waits for that same answer (`Funnel._keep_place`). Relays do so too, so the repeat may come through any node of the team. A new coordinator or relay gets a new call. No other kind of call is shared, since only a lease promises nothing.
  The earlier remedy, which sent waiting calls to the back, was not brought back: it gave up the order, and so starved callers that did wait.
- **Cost:** A sender that has really gone may get a lease, which runs out unused. A repeat through another team, or a first request without a nonce, still goes last.
- **Test:** `test_more_senders_than_the_coordinator_can_answer_in_time_all_get_their_leases` in `tests/simulation/test_backlogs.py`, put back unchanged from 6bb91da8. Its replacement stays too.
