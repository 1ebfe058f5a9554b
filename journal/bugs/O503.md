# O503: After a roll-back, `archive --from` silently takes the smaller life, and refuses the larger

- **Found by** an independent tester of the operator's tools. It is a variant of [O311](O311.md). Release 0.7.0 has it too.
- **How it showed:** The archive has version 2, with 600 packets. The site goes back to disks with version 1, and a later run lets that expire, as the life `LIFE.1`. The archive's readers still get 600 packets. `archive DAY --from ARCHIVE` exits 0, and the cluster's readers get 300 with no caveat. `--from ARCHIVE#LIFE` is refused until the day has been given up.
- **Promise:** docs/archive.md says: "If the archive has several lives of a day, the address must choose one."
- **Cause:** `_chosen` in `archive/taking_back.py` weighs only the expired entry's own life, and those that were taken back from it. The life from which `_entry_for` branched is neither.
- **Suggested fix:** Count every standing life that has the same name before the dot among the choices.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o503_a_take_back_passes_over_the_larger_life.py`.
