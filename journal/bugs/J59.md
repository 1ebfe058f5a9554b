# J59: the fault checks had no late calls, tokens under faults or sends to a deleted day

- **Found by** a review of the project's own records.
- **How it showed:** H1, H3, H4, H18 and G1 to G4 passed every fault check. One-way links were among the faults, but lasted at most 9 s, and service wasn't required meanwhile.
- **Fix:** A steward deletes days and sends them again, changes sign-offs, and replaces tokens throughout the faults. It stamps a call, holds it back, and delivers it after later calls. It also finishes a call after its token's revocation, and tries valid and revoked tokens on random nodes. The scenario `lopsided` keeps one-way links for 40 s, and requires uploads, publications and redundancy meanwhile.
- **Left:** Late `tap retire`, `drain` and `salvage` would disturb the other clients, so only `tests/calls/` has them.
- **Test:** `tests/faults/test_faults.py`. `--plant late-calls-obeyed`, `revocation-forgotten` and `deaf-coordinator-kept` show that the checks can fail.
