# P145: a tap's second boot is refused as a copy of the first one's expired appends

- **Found by** an independent tester of captures. It came with the fix of [P121](P121.md).
- **How it showed:** Two plain pcaps began at the same time in second 0 of 1970, with the same five packets, and then differed. A watcher sent the first in three parts, of which the last crossed midnight, and its captures were let go. No day was deleted. The second, from the later day, was refused with "it may be another form of a.pcap". If the first was sent whole, the second is taken. Seed 89 of the random histories shows it too, for `Tap(20, range(30), range(135, 400, 100))`.
- **Cause:** `_may_be_form` in `work/rewritten_copies.py` says yes to any upload dated 1970 against an append that has gone. `require_distinct` spares that append only if its own parent was compared, and the middle part lies in none of the upload's days. That the chain's beginning has been told apart, by its first 100 frames, is ignored.
- **Fix:** An append that has gone is no form of an upload whose first 100 frames differ from those of its chain's beginning (`_begins_otherwise`).
- **Cost:** None.
- **Test:** `test_the_next_boot_is_taken_though_it_greets_as_appends_that_have_gone`, in `tests/client/test_copy_histories.py`. Its random histories now excuse such a refusal only for a boot in 1970, once that day has been deleted.
