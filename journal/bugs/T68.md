# T68: `--remove-sent` could take `/dev/stdin` for a file of its own in a bundle

- **Found by** an independent tester of the clients and connectors, from reading.
- **How it showed:** A descriptor's name that led to a tiny file, sent beside another, was marked as a file to remove. The removal itself was not tried.
- **Cause:** Only files that were sent alone were tested for such names.
- **Fix:** Both ways of sending share that test, which also knows `/proc`.
- **Cost:** None.
- **Test:** `test_a_descriptors_name_is_no_file_to_remove_even_in_a_bundle`, in `tests/client/test_removal.py`.
