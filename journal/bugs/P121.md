# P121: a copy counts twice from where it parts from an original that has gone, if that place is known

- **Found by** an independent tester of the rule for copies. It is a variant of [P6](P6.md).
- **How it showed:** A watcher sent a pcapng of 400 packets, whose only untimed one, number 151, was the last of an append. After its captures had been let go, its copy by `editcap` was acknowledged, and all days had 650. With that packet in the middle of an append, the copy is refused. A file of 101 packets that 0.5.0 took, with the last untimed, also had that one twice.
- **Cause:** Stored identities, such as `before_last` and those at pieces' ends, can give the very packet at which two captures part, with no reading. `require_distinct` in `work/rewritten_copies.py` then meets `NotFound`, but asks `_may_be_form` only if `not fork`. So the rest passes for a true fork.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p121_copy_that_parts_at_the_end_of_an_append.py`.
