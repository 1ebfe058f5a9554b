# H42: among three nodes, one that could call nobody was never found mute

- **Found by** an independent tester of the fixes to requests and nodes.
- **How it showed:** In one run, 3 of 16 files took 42 s and `publish` took 39 s, while `health` said ok.
- **Cause:** A node judged itself only if it had two others to ping besides the coordinator.
- **Fix:** With only one such node, it pings the coordinator too, and is mute if neither answers.
- **Cost:** None.
- **Test:** `test_one_of_three_nodes_is_mute_only_if_it_can_call_neither_other`, in `tests/simulation/test_one_way_links.py`. The tester had no script, so the fix was run only in the simulation.
