# F1307: each node judged a token's expiry by its own clock

Status: fixed.

- **Found by** an independent tester, on `c5a8843d`.
- **How it showed:** A worker whose clock was two days slow took an expired token. One that was two days fast refused a sound one, which failed every `send`.
- **Cause:** Only the coordinator knew the time that most machines agree on.
- **Fix:** Heartbeats carry that time. A node goes by it if its own clock differs by over a minute.
- **Test:** `test_a_token_expires_on_time_on_a_node_whose_clock_is_wrong` in `tests/simulation/test_revoking.py`.
