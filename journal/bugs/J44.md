# J44: `clients` and `peak` passed though nodes had logged tracebacks

- **Found by** a review of the project's own records.
- **How it showed:** Four of 111 machines logged one, and the runs reported no broken promise. A local run would have failed.
- **Cause:** Both modes are only clients, and reach no node's files.
- **Fix:** They and `judge` take the nodes' logs with `--logs`, and a traceback fails the run. Without logs, the verdict says that this is unchecked. They still read no disks, which [the list of promises](../../tests/faults/promises.md#unchecked) says.
- **Cost:** None.
- **Test:** `test_a_peak_fails_if_a_node_has_logged_a_traceback`, in `tests/faults/test_faults.py`.
