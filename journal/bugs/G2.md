# G2: a request that began before its token's revocation was carried out after it

- **Found by** an independent tester of the API's guards.
- **How it showed:** Three requests sent their headers and held their bodies back. Ten seconds after the revocation they made an admin token, deleted a day and recorded an upload.
- **Cause:** The token was checked once, before the body was read.
- **Fix:** The node checks it again once it has the body. Changes and upload tickets carry the token's digest, which the coordinator checks in the step that decides. A reply that has already begun is still sent to its end.
- **Cost:** None.
- **Test:** `test_a_request_that_began_before_its_token_was_revoked_does_nothing`, in `tests/calls/test_guards.py`.
