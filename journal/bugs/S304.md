# S304: a terminated command's scratch locks other analysts out

- **Found by** an independent tester of overload and security.
- **How it showed:** After three `packets` commands had ended by SIGTERM, another analyst's was refused for lack of room, and would have been for an hour.
- **Cause:** Most reading commands had no handler for SIGTERM or SIGHUP, so they never told the nodes to forget. A node counted all scratch against each new question, whether or not anybody still wanted it.
- **Fix:** One handler in `cli/main.py` makes both signals unwind. For SIGKILL and lost links, a node that lacks room deletes the scratch of queries that have been silent for five minutes (`server/scratch.py`).
  The time of a node's last write alone would not do, since a long `packets` may read one node's scratch only much later. So a reader that is asking sends `Renew` to all nodes every 30 s. A thread that renews between requests was rejected, since a Python program may fork then.
- **Cost:** That message. After SIGKILL, others may still be refused for five minutes. A command whose output has been blocked for five minutes can lose its scratch to another that needs the room, and may then fail with "ask again".
- **Test:** `tests/kept/test_abandoned_scratch.py`.
