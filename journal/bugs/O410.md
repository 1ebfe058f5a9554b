# O410: `cluster drain` can free nodes that hold an open upload's shards, and that capture is then acknowledged and lost

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Three workers of seven are drained at once while a bzip2 file is being counted. They have three of its shards, and little else. The drain says "can be switched off" while the upload is open, and they are stopped. `send` then exits 0, `health` reports the capture as lost, and `verify --deep` finds no copy. Its packets were still published, from its leaves. There is no fault, but it is a race: 2 of 25 tries lost the capture, and two more left shards behind. One of six further tries, in which another node had just restarted, lost it too. A run of the script may miss it. With one command for all three nodes, one of 27 tries returned early, and `health` reported no loss.
- **Promise:** An acknowledged capture is kept. docs/operations.md says that "the drain of a running node waits for the uploads that were open when it began".
- **Cause:** `Janitor._take_disturbances` in `control/upkeep/janitor.py` takes the drained node, and waits for two heartbeats. If the balancer moves the slots only during that wait, `_moved_at` still has the groups' previous move. The same pass then calls them settled, and `Auditor.audit_groups` drops the node from `leaving` wherever it has no acknowledged blob. In 2 of 6 single drains, the roster showed that in 31 of 32 groups. `EndUpload` catches shards on moved slots, but only before it counts and compares the file.
- **Fix:** A group whose move the janitor has yet to take in is not settled. That is judged in the same step as the audit takes its layout. A silent node's drain waits for no upload, so the coordinator also records no receipt that counts on a drained node.
- **Cost:** Such a file is stored again.
- **Test:** `tests/simulation/test_drain_with_uploads.py`.
