# A1201: one bad link between the coordinator and a machine stopped every publication

Status: fixed.

- **Found by** an independent tester, on `f10037a6` and on `86c66224`.
- **How it showed:** In a cluster with relays, all packets between the coordinator and one machine of four nodes were dropped. Uploads went on, but every round failed, and `publish` gave up after 120 s. One cut link to a team's first node made every close take 10 s.
- **Cause:** The coordinator asked only a team's first four nodes to lead, and always in that order. Their heartbeats came through a relay, so they were up and sound.
- **Fix:** `control/rounds/leads.py` chooses from the whole team. It asks last a node to which the coordinator's own calls fail, and then that machine's other nodes. Each further try goes to another machine, outside the team if need be. The tester's script now publishes in 0.8 s.
- **What is left:** A round that is the first to meet the bad link still waits 10 s for that lead. The lead that replaces it has few connections open.
- **Tests:** `test_a_day_is_published_though_the_coordinator_cannot_call_the_first_nodes_of_its_team` in `tests/simulation/test_one_way_links.py`, and `tests/rounds/test_leads.py`.
