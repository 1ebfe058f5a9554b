# G18: the reply to a malformed request quoted its sender's token

- **Found by** an independent tester of the nodes' guards, as a suspicion.
- **How it showed:** A malformed `Authorization` line came back in a plain-text 400, and so could end up in the sender's logs.
- **Cause:** aiohttp answers what it can't parse by itself, and quotes the line.
- **Fix:** The reply is the API's usual JSON, and names the limits of a head without quoting anything.
- **Cost:** The reply doesn't say which line is wrong.
- **Test:** `test_a_malformed_head_gets_json_that_quotes_nothing`, in `tests/cluster/test_limits.py`.
