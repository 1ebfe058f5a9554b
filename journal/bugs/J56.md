# J56: Most readers never met a fault

- Found by: a review of the project's own records.
- How it showed: The fault checks read only cells and summaries. `drill`, `packets`, `--window`, `--tap`, `hunt` and forked readers had bugs that such a check would have shown.
- Cause: The load's captures expire after 15 s, and its judge knows cells but not the order of packets.
- Fix: `tests/faults/analysts.py` sends a day of its own, and keeps asking every such reader about it while machines fail under the usual load. Each answer is compared with the packets that were written. `--scenario analysts` draws the faults at random. `taps` is among them, and `tests/faults/panels.py` asks each data route of one console that runs through all the faults.
- Cost: One more slow test. The console's questions start no process, and four questions now run at once, so they don't lengthen it.
- Test: `test_analysts_get_the_truth_while_machines_fail` in `tests/faults/test_analysts.py`.
