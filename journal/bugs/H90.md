# H90: a node that joins just as the catalog is proven ends the term, or casts doubt on every day

- **Found by** a developer, from a traceback at a node's start, and repeated in the simulation.
- **How it showed:** In a cluster of under five nodes, a control node joined during the last heartbeat of the proof. In the first term, the coordinator failed with a `ValueError`, and began another. By the code, in a later term the days were marked as possibly incomplete until that node's first echo.
- **Cause:** `Opening.run` took any node that was unheard after that heartbeat for one that an operator had given up. `Doubts.add` then looked for the end of an earlier term.
- **Fix:** The proof is checked again after the heartbeat, and waits for the newcomer. A doubt needs no earlier term.
- **Cost:** One more heartbeat in that case.
- **Test:** `test_a_node_that_joins_just_as_the_catalog_is_proven_is_waited_for`, in `tests/simulation/test_cold_start.py`.
