# R1202: a new coordinator asked paused nodes to make their own leaves again

- **Found by** a developer, in traces of 69 and 123 local nodes with a zone paused.
- **How it showed:** The round waited until those nodes were called down. That took up to 2.4 s there, and may take 10 s on crowded hosts.
- **Cause:** The term opened once its first heartbeat had missed them. But each node, even the coordinator's own, learns of that only from the next heartbeat.
- **Fix:** A term opens once that one has left. A node that is asked to count for an absent holder, and still takes it for present, waits up to 0.3 s for a heartbeat.
- **Tests:** `test_a_new_term_answers_only_once_its_own_node_knows_whom_not_to_call` and `test_a_recount_that_overtakes_the_news_of_a_silent_holder_does_not_call_it` in `tests/simulation/test_takeovers.py`.
