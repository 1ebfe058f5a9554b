# O604: `cluster drain` frees the last holders of a capture that a restore kept uncounted

- **Found by** an independent tester of the operator's tools.
- **How it showed:** `cluster restore --without` keeps an acknowledged capture as data that no day names, on two workers. Its tap has removed the file. A drain of both exits 0, and says of each that it "can be switched off". No other node has a copy. `health` goes on saying that such data is kept.
- **Promise:** docs/operations.md says that a drain returns when the node's copies are elsewhere. docs/recovery.md says that this data is kept until `discard`. It also says that the data isn't moved, but the drain gives no word of it.
- **Cause:** `Draining._is_empty` and `_obstacle` in `control/upkeep/draining.py` know only the blobs that days name.
- **Suggested fix:** Have the audits note which nodes hold such data. Fail their drain until it has been discarded, or else move it.
- **Fix:** The drain of a running node that holds such data fails until `discard`. [O702](O702.md) changed how that is known. An old journal doesn't count, since it has no packets.
- **Cost:** The drain also fails if other nodes have copies of that data.
- **Test:** `test_a_drain_does_not_free_their_holder_until_they_are_discarded` in `tests/placement/test_unexplained.py`.
