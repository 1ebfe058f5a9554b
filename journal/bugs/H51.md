# H51: a coordinator that loses large packets is never replaced, and nothing is published

- **Found by** an independent tester of the cluster's core.
- **How it showed:** The coordinator of six nodes lost every packet of over 1,400 bytes from the other nodes, as with a wrong MTU on its switch port. Files were still acknowledged, but `publish` had added none of 32 after 200 s. `health` only warned of copies "on silent nodes", to be made again "in 0 s", and named no node. If the coordinator loses small packets too, it is replaced, and the day is published within seconds.
- **Cause:** A variant of H4. Commits, echoes and the pings by which standbys judge the coordinator (`on_canvass` in `node/reach.py`) are all small, so they pass. The replies of a round and of a survey don't, and no number of failed rounds or surveys makes a coordinator resign.
- **Fix:** Every ping and its reply have 10 kB, which is more than a jumbo frame. So the canvass sees such a link, and so does a node's check of its own calls.
- **Cost:** About 30 kB a second for each standby. In the tester's script, which passes, the day was published about half a minute after the fault began.
- **Test:** `test_a_coordinator_that_loses_large_packets_is_replaced`, in `tests/simulation/test_one_way_links.py`.
