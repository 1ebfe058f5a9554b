# C302: One bad link holds a day's bytes for over ten minutes

- **Found by** an independent tester of the core.
- **How it showed:** With the link between two of three nodes cut, `stats --bytes` failed after 601 s, and `health` had no `late-bytes`.
- **Cause:** Neither end could store three copies, yet each step of a pass began with them as drivers and workers.
- **Fix:** The ends of a reported bad link take no part in a pass. If that would leave under a third of the nodes, only those with the most bad links are left out. A pass is dropped once its driver is such an end, and a driver is kept until it fails. `late-bytes` also comes after five minutes without a step.
- **Cost:** A link takes over 15 s to be reported. On three nodes, one then does the pass's sums alone.
- **Test:** `test_a_cut_link_between_two_other_nodes_holds_no_bytes_for_long` and the last test of `tests/simulation/test_table_turns.py`.
