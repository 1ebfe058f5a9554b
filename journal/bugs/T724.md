# T724: A tap that is upgraded before its cluster can sign nothing off

- **Found by** an independent tester of the fixes to watchers. It came with the second fix of [T142](T142.md). A tap of 0.8.0 signs off with nodes of 0.7.0, and taps of both do so with today's.
- **How it showed:** Today's watcher sent its files to nodes of 0.8.0, and all were counted. Every sign-off was refused with "the request has an unknown field `$.resent_digest`", although no day had been deleted. `send --done` fails in the same way, so the remedy does too. Nodes of 0.7.0 do the same. Days are then published late and as unsigned, until the nodes are upgraded.
- **Promise:** None outright. The changelog of 0.8.0 says to upgrade the taps with the cluster, but docs/upgrading.md gives no order, and the message doesn't say that the releases differ.
- **Cause:** `SignOff` in `protocol/api/taps.py` always has the field, as 0 from a watcher and as null from `--done`. Nodes refuse a field that they don't know.
- **Fix:** A sign-off leaves out the fields that have their defaults, and has a digest only if some file has made up for a deletion.
- **Cost:** A watcher's sign-off of a deleted day that was sent again still needs upgraded nodes.
- **Test:** `test_a_plain_sign_off_has_no_field_that_older_nodes_refuse` in `tests/client/test_done.py`.
