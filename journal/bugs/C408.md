# C408: The wrong clock of a machine with most of the nodes expires captures

- **Found by** an independent tester of the core, by reading. It was then reproduced with real nodes on a simulated network, and not with separate processes.
- **How it showed:** Three machines have one, one and four nodes. The clock of the largest jumps by eight days. Yesterday's captures are deleted, and today is published.
- **Promise:** No one machine's clock deletes data or ends a day.
- **Cause:** `Clock.settle` gave each node a vote, though a machine's nodes all read one clock.
- **Fix:** Each machine has one vote. A cluster on one machine still votes by node.
- **Cost:** In a cluster of two machines, a new coordinator needs both clocks. Until it has heard both, or one machine is out of service, nothing expires and no day falls due by the clock.
- **Test:** `test_the_clock_of_a_machine_with_most_of_the_nodes_deletes_nothing_and_ends_no_day` in `tests/placement/test_captures_stay_apart.py`.
