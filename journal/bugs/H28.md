# H28: `send` with a valid token failed if it resumed an upload that a revoked token began

- **Found by** an independent tester of the fixes to requests and nodes.
- **How it showed:** A tap's token was changed during a large file. The next `send` finished the file and got status 403.
- **Cause:** The fix of [G2](G2.md) put the token's digest in the ticket, and a resumed upload keeps its ticket. No release had this bug.
- **Fix:** The node that ends an upload takes the digest from that request's own token.
- **Cost:** None.
- **Test:** `test_an_upload_that_a_revoked_token_began_can_be_ended_with_a_valid_one`, in `tests/calls/test_guards.py`.
