# P110: an original whose clock starts in 1970 and its copy lose or repeat packets after a deletion

- **Found by** an independent tester of the rule for copies. It is a variant of [P72](P72.md), [P80](P80.md) and [P92](P92.md).
- **How it showed:** Of 400 packets, the first 30 had a time in 1970, and 35 later ones had none. Their copy by `editcap` was sent first. The original was then acknowledged, and all days had 365 if 1970-01-01 had been deleted, and 435 if the real day had. With binary times, they had 800 after the copy's capture had been let go.
- **Cause:** `is_dated` in `plan/dated_copies.py` asks only whether a file has any packet in 1970, which is true of both. So `find_clash` sees no clash, and `is_one_dated` in `work/rewritten_copies.py` is false.
- **Fix:** The walk notes a file's first untimed packet, and a comparison says whether it holds only for a rewritten form. Two files clash if both are true of the packets that they share. Which days a file has no longer matters. A capture that has gone is judged as in [P111](P111.md).
- **Cost:** A census has the new field `first_untimed`, and a comparison has `rewritten`. No piece is counted again to find a clash.
- **Test:** `test_an_original_with_own_packets_in_1970_is_told_from_its_copy` and `test_any_history_keeps_both_promises`, in `tests/client/test_copy_histories.py`.
