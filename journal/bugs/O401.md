# O401: `delete --give-up` deletes a published day whose matrix is whole

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A published day loses a capture, as every recent day does when three machines are lost. `verify` and `publish` both succeed. `delete DAY --give-up` then exits 0 and deletes the matrix, which was the only record of the lost packets. An operator who counts on the refusal loses the day.
- **Promise:** docs/recovery.md says that it "is refused unless an audit has found packets that can't be counted again, no silent node holds their counts, and a `publish` is failing".
- **Cause:** `Losses._require_stuck` in `control/calls/delete_and_salvage.py` lets any day with a loss pass if it is `not _is_unfinished`.
- **Fix:** It refuses a finished day whose packets and receipts are whole, and names `delete --captures`. It waits if the matrix can be made again.
- **Cost:** None.
- **Test:** `test_a_published_day_whose_matrix_is_whole_is_not_given_up_for_a_lost_capture` in `tests/simulation/test_lost_data.py`.
