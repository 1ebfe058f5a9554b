# O23: nodes that missed the migration were forgotten

- **Found by** an independent tester of the operator's tools.
- **How it showed:** With one of two zones off, `status` showed 4 of 4 nodes, and a file was acknowledged with every copy in one zone.
- **Cause:** The old members were moved aside, and only those that joined came back.
- **Fix:** Every old member that isn't drained is entered before the first copy.
- **Cost:** With one of two zones absent, the migration waits until that is started or drained.
- **Test:** `test_nodes_that_miss_it_stay_members` and the test after it, in `tests/releases/test_absent_nodes.py`.
