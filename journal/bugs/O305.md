# O305: `cluster drain` frees nodes that have restarted into service

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Three of four nodes ended early and restarted, and took new captures. The command then said that all four could be switched off, and 60 acknowledged captures went with them.
- **Cause:** The command dropped a node at its first true answer, and never asked again.
- **Fix:** `client/draining.py` asks about every node in every turn, which drains a restarted one again. It frees only nodes that one last status shows up and drained. A drain that outlasts restarts was rejected, since a restart is the only way back into service. So a restart after the command has returned still undoes it, as the manual says.
- **Cost:** A status call in each turn.
- **Test:** `test_a_node_that_restarts_into_service_while_another_drains_is_drained_again` in `tests/simulation/test_drain_command.py`.
