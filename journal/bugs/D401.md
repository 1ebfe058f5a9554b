# D401: A node with one bad link can take itself for mute

- **Found by** a test of the project, once its schedule had changed.
- **How it showed:** Of three nodes, one couldn't call a second. After half a minute, that second one called itself mute and counted as down for a moment, and `health` no longer named the link.
- **Cause:** `Voice` drew the node to ping anew each time, so it could draw the one that it can't reach for ten seconds on end.
- **Fix:** It tries each listener once before any twice.
- **Cost:** None.
- **Test:** `test_a_node_with_one_bad_link_never_takes_itself_for_mute` in `tests/placement/test_bad_links.py`.
