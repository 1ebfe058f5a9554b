# O306: A stolen worker that has been replaced can't be revoked

- **Found by** an independent tester of the operator's tools.
- **How it showed:** `cluster revoke` said that no node had joined from the host. The old key then joined under a new id.
- **Cause:** The host was looked up among the members' present addresses.
- **Fix:** Any host is revoked that isn't known as a control machine's. If no node is there, the command asks for a check of the spelling, and says that only a worker's key is refused.
- **Cost:** A mistyped host is no longer an error.
- **Test:** `tests/simulation/test_revoking.py`.
