# J1305: one bad link to a team's relay keeps a sound machine down

Status: open. Its test is expected to fail.

- **Found by** an independent tester.
- **How it shows:** Of five machines with eight nodes each, the link between two was cut. All nodes of the second were called down until it was mended, though they reached the coordinator. `health` said that they had no heartbeat, and named no link. The cluster goes on as it does without that machine.
- **Cause:** Their heartbeats pass through a relay on the first machine. Another relay is tried only if most of the team is silent.
- **What is left to try:** A node that joins again shows that it is sound, and could be its silent neighbours' relay from then on. Audits go through relays too, and would need the same, or they would wait for nodes that are up and never answer. It wasn't built.
- **Test:** `test_nodes_that_only_their_relays_machine_cannot_reach_stay_up` in `tests/simulation/test_detours.py`.
