# F19: the simulation's judge forgot its own verdict in a restore

Status: fixed, in the judge.

- **Found by** a full run of CI. `test_any_history_of_a_set_of_captures_gives_its_matrix[sets-20]` in `tests/simulation/test_schedules.py` reported that a file repeats another, and that both count.
- **The schedule:** One tap sent a slice of 20 packets across midnight, and another its source. Both count, since so short a file is compared only with its own tap's. The second day was deleted, and both files filled it again. The judge accepted that, because the slice still counted in the first day. Then the catalog was lost and restored, with just the same receipts.
- **Cause:** After a restore the judge checks all receipts anew, and had no record of which it had accepted as filling a deleted day again.
- **Fix:** It remembers those uploads. Any other upload is judged as before, and the planted double counts are still caught.

Somebody who didn't write the change has read it, and found the test as strict. Only an upload that the judge had accepted is remembered.
