# P121: a copy counts twice from where it parts from an original that has gone, if that place is known

- **Found by** an independent tester of the rule for copies. It is a variant of [P6](P6.md).
- **How it showed:** A watcher sent a pcapng of 400 packets, whose only untimed one, number 151, was the last of an append. After its captures had been let go, its copy by `editcap` was acknowledged, and all days had 650. With that packet in the middle of an append, the copy is refused. A file of 101 packets that 0.5.0 took, with the last untimed, also had that one twice.
- **Cause:** Stored identities, such as `before_last` and those at pieces' ends, can give the very packet at which two captures part, with no reading. `require_distinct` in `work/rewritten_copies.py` then meets `NotFound`, but asks `_may_be_form` only if `not fork`. So the rest passes for a true fork.
- **Fix:** `_may_part_at` judges the packet at which they part. The upload is refused if that one is untimed, dated 1970, or the first that `editcap` would change. If the other is kept, that one packet is compared, since a true fork among the next 100 hid the copy. A copy with packets dated 1970 is also refused against appends that have gone, if their beginning has been deleted.
- **Cost:** A true fork at just such a packet is refused, if the other has gone.
- **Test:** `test_a_copy_is_told_from_appends_that_have_gone_wherever_it_parts`, in `tests/client/test_copy_histories.py`, and its random histories with one untimed packet.
