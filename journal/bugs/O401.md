# O401: `delete --give-up` deletes a published day whose matrix is whole

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A published day loses a capture, as every recent day does when three machines are lost. `verify` and `publish` both succeed. `delete DAY --give-up` then exits 0 and deletes the matrix, which was the only record of the lost packets. An operator who counts on the refusal loses the day.
- **Promise:** docs/recovery.md says that it "is refused unless an audit has found packets that can't be counted again, no silent node holds their counts, and a `publish` is failing".
- **Cause:** `Losses._require_stuck` in `control/calls/delete_and_salvage.py` lets any day with a loss pass if it is `not _is_unfinished`.
- **Suggested fix:** Refuse a finished day whose matrix and receipts are whole, and name `delete --captures`.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o401_give_up_deletes_a_sound_published_day.py`.
