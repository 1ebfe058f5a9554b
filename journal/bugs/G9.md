# G9: a token that was bound to one tap could send with another tap's ticket

- **Found by** an independent tester of the API's guards.
- **How it showed:** One tap's token stored shards, ended uploads and dropped a lease with another's tickets.
- **Cause:** The tap was checked only where a request named it.
- **Fix:** Every route that takes a ticket compares its tap with the token's.
- **Cost:** None.
- **Test:** `test_a_bound_token_can_use_no_ticket_of_another_tap`, in `tests/calls/test_guards.py`.
