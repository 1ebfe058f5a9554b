# W1106: A container doesn't see the claim of the folder above its volume

- **Found by** an independent tester.
- **How it showed:** A second cluster lost four files of five.
- **Cause:** A claim was posted only in the watched folder, and beside other claims.
- **Fix:** Without `--tap` it is posted in each folder below. With `--tap` those may be thousands of dated folders, so each gets the claim as an extended attribute, or a hidden folder if it can have none. A remover that finds only the attribute makes the hidden folder, in which the claimant then posts its proofs.
- **Test:** `test_a_claim_of_the_folder_above_is_seen_from_a_container_that_has_only_the_taps` and `test_a_claim_with_a_named_tap_is_seen_from_a_container_that_has_only_an_inner_folder` in `tests/client/test_two_clusters.py`.
