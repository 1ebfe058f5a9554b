# O310: `cluster drain` frees silent nodes that hold the last copies

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Three nodes fell silent in their drain for over `give_up_node_s`. The command exited 0, and said that each could be switched off.
- **Cause:** One `True` meant both "stop waiting" and "safe".
- **Fix:** As for [O305](O305.md). A node that is down and not drained is named as perhaps having last copies, with the days. The command fails if it saw that node running, and otherwise exits 0, since a dead machine's drain must end. The status now has the quiet nodes too, so that one which died just before the command doesn't count as seen.
- **Cost:** If a machine dies for good during its drain, and data is lost, the command must be run twice.
- **Test:** `test_a_silent_node_with_a_last_copy_is_never_freed` in `tests/simulation/test_drain_command.py`.
