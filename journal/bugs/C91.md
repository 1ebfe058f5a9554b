# C91: while a node was away, a file that lacked room held up its watcher

- **Found by** a developer who read the fix of [C82](C82.md).
- **How it showed:** In the simulation, with a node stopped, a sender was told "room is being made for it". A watcher waits for as long as it hears that, and sends nothing else.
- **Cause:** No capture goes while a node is out of its place, but `Janitor._why_no_room` didn't say so.
- **Fix:** The answer is that no room is made, and names the node. A watcher then goes on with its other files.
- **Cost:** A watcher sends that file up to a minute after the node is back.
- **Test:** `test_a_file_that_is_refused_while_a_node_is_away_waits_for_it_and_costs_no_capture`, in `tests/placement/test_wants.py`.
