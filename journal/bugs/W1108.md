# W1108: The first proof for another cluster needs room

- **Found by** an independent tester.
- **How it showed:** A spool that had filled before its first acknowledgement was never emptied.
- **Cause:** The list of proofs was made when it was first asked for.
- **Fix:** It is made with the claim.
- **Test:** `test_a_proof_needs_no_new_file_or_block` in `tests/client/test_two_clusters.py`.
