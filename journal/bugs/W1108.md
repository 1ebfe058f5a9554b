# W1108: The first proof for another cluster needs room

- **Found by** an independent tester.
- **How it showed:** A spool that had filled before its first acknowledgement was never emptied.
- **Cause:** The list of proofs was made when it was first asked for.
- **Fix:** It is made with the claim. The tester's script leaves no later file, so since [W1103](W1103.md) its torn file stays for five minutes. A copy that adds an empty one, as the recorder does, is right.
- **Test:** `test_a_proof_needs_no_new_file_or_block` in `tests/client/test_two_clusters.py`.
