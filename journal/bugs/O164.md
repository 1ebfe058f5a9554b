# O164: a migration waits for a zone's only node, and doesn't name it

- **Found by** a developer, who tried a lead from an independent tester of the operator's tools.
- **How it showed:** 0.4.0 had given up on the only node of a second zone. The migration says that "the journal has too few copies", and names no node.
- **Cause:** The check of the journal's copies ([O132](O132.md)) didn't say who was absent.
- **Fix:** It names the nodes that are down, with the ways on.
- **Cost:** None.
- **Test:** `test_it_names_the_only_node_of_a_zone_though_that_was_given_up_on`, in `tests/releases/test_absent_nodes.py`.
