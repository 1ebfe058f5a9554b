# T1403: A watcher doesn't offer a copy again after its source is retracted

Status: open. A fix was built and undone, and its test is expected to fail.

- **Found by** the project's own records.
- **How it shows:** The copy's packets are in no day until somebody runs `send` on it, as the manual says.
- **Cause:** A copy is judged once, and nothing tells a watcher of a retraction.
- **What was built:** A watcher's report named the days of its copies, and the reply had a number for each that changed with a retraction. It then offered that day's copies again. That passed its test, and made copies count twice ([H1301](H1301.md)).
- **Why it was undone, and not narrowed:** The cluster could name only days that keep all their captures. But those may go between its reply and the upload, which can wait out an outage. So a wait with a remedy would be traded for a rare double count.
- **Left to try:** An offer that is refused unless every capture of its days can be compared. That needs a new field in each way of uploading.
- **Test:** `test_a_watchers_copy_counts_after_a_retraction_only_of_its_source` in `tests/client/test_copies_on_taps.py`.
