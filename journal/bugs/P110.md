# P110: an original whose clock starts in 1970 and its copy lose or repeat packets after a deletion

Status: open.

- **Found by** an independent tester of the rule for copies. It is a variant of [P72](P72.md), [P80](P80.md) and [P92](P92.md).
- **How it showed:** Of 400 packets, the first 30 had a time in 1970, and 35 later ones had none. Their copy by `editcap` was sent first. The original was then acknowledged, and all days had 365 if 1970-01-01 had been deleted, and 435 if the real day had. With binary times, they had 800 after the copy's capture had been let go.
- **Cause:** `is_dated` in `plan/dated_copies.py` asks only whether a file has any packet in 1970, which is true of both. So `find_clash` sees no clash, and `is_one_dated` in `work/rewritten_copies.py` is false.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p110_original_with_own_packets_in_1970.py`.
