# T72: An open file of under 100 packets is sent ever more seldom, and not every three seconds

Status: open. Rank 4.

- Found by: an independent tester of the clients and connectors.
- Promise: SEND-12. docs/taps.md says "every three seconds. Until the file has 100 packets, it sends all of it each time".
- How it showed: With a packet every two seconds, the cluster still had 25 when the file had 45. The waits double from 3 s, up to five minutes. Nothing is lost.
- Cause: `Following._is_worth_sending` in `client/following.py` does this on purpose, to save receipts. No document says so, so the fix may be a sentence.
- **Fix:** None yet.
- Test: `tests/finds/taps/t72_quiet_taps_first_packets_wait.py`.
