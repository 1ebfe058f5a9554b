# H304: Readers of one day's bytes starve every smaller day

- **Found by** an independent tester of clients' histories.
- **How it showed:** A filling day got 31 passes and a small published one none, whose reader failed after 602 s.
- **Cause:** Days were ordered by failures, readers and size, and never by their wait.
- **Fix:** `priority.Turns` has three queues: wanted days, other days and tiny ones. The longest wait since a day's last attempt goes first in each, and the queues take turns. `delete --captures` counts as a reader. See [passes after a loss](../passes-after-a-loss.md).
- **Cost:** A reader may wait for a step of each other queue.
- **Test:** The first two of `tests/simulation/test_table_turns.py`.
