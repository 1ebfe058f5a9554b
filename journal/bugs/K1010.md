# K1010: a day was deleted for room though the archive had lost its blobs

- **Found by:** a review of the known issues of 0.10.0, with a script.
- **Showed:** A run said that the archive had the day, and after `delete` it was nowhere. With an address that named a life, a day could also expire as one that was set aside.
- **Cause:** A run stopped at an equal entry, and `delete` asked no archive.
- **Fix:** Each run looks for the blobs of the days that the cluster has, and mends an entry that lacks one. A deletion for room reads the day back from the home. `--to` takes no life.
- **Test:** `test_a_plain_run_puts_back_the_blobs_that_an_entry_has_lost`, `test_it_is_read_back_first` and `test_no_run_copies_to_an_address_that_names_a_life`, in `tests/site/test_deleting.py`.
