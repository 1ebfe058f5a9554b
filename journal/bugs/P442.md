# P442: Two swapped packets in a restarted writer's overlap get a whole file refused

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** Two tcpdumps with the same options overlapped on loopback, while three cores sent 2,400 to 9,000 packets a second. Neither dropped a packet, but 2 to 205 of the common ones were in another order. `build` refused a whole file in all six runs. With one sending core, all three runs were right. No other interface was tried. Release 0.7.0 refuses the file too.
- **Promise:** A restarted writer's overlap counts once, and costs no file (J314, T429). docs/captures.md does ask for one run, but doesn't name another order among the causes of a refusal after a restart.
- **Cause:** Two cores seem to reach the two capture sockets in different orders. `alignment` and `Matching.goes_on` in `plan/matching.py` compare the packets place by place.
- **Suggested fix:** Match the packets of a short time as a set. A hole stays one range unless the swap is at its edge.
- **Fix:** None yet.
- **Test:** `tests/finds/core/p442_two_swapped_packets_in_an_overlap_cost_a_file.py`.
