# G21: four taps' stalled uploads take all of a process's budget

Status: open. Rank 3, promise.

- **Found by** an independent tester of the fixes to requests and nodes.
- **Promise:** Past a limit other taps notice nothing. "Whatever some tokens do, there is room for another's" (`server/budget.py`).
- **How it shows:** Four tokens in turn begin 45 uploads of 5 MB each on one node, and stall. They get 41, 10, 2 and 1 places. A fifth tap, which has nothing under way, is then refused a file of 1.4 MB. The message blames its own token: "this node holds as many requests of the token 'sound' as it has memory for".
- **Cause:** Each token leaves only a quarter of what it found free, so the fourth leaves less than one whole file. A place is taken by the announced size, and is never taken back from a token that holds more.
- **Suggested fix:** Always admit a token's first request, or end the oldest request of the token that holds most. Say in the message that the node is full.
- **Script:** `tests/finds/guards/g21_four_tokens_take_all_memory.py`.
