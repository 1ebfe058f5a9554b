# C173: `health` calls copies missing during a move, though the stripe is safe

- **Found by** an independent tester of storage, by reading.
- **How it showed:** An audit of a stripe with copies in random places called some of its copies missing, though it outlasted any two machines and any zone.
- **Cause:** `Audit._is_safe` tried only two ways to choose a node for each shard.
- **Fix:** It tries every loss of two machines or one zone, and keeps the result for stripes on the same nodes.
- **Cost:** None.
- **Test:** `test_copies_are_called_missing_only_if_it_is_unsafe`, in `tests/placement/test_surplus.py`.
