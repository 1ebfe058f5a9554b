# W1106: A container doesn't see the claim of the folder above its volume

- **Found by** an independent tester.
- **How it showed:** A second cluster lost four files of five.
- **Cause:** A claim was posted only in the watched folder, and beside other claims.
- **Fix:** Without `--tap` it is posted in each folder below. With `--tap` those may be thousands of dated folders, so there the manual asks for the whole folder to be mounted.
- **Test:** `test_a_claim_of_the_folder_above_is_seen_from_a_container_that_has_only_the_taps` in `tests/client/test_two_clusters.py`. The case with `--tap` is an expected failure there.
