# C1005: A slice of raw IP or PPP counts again

- **Found by** a tester of release 0.10.0.
- **How it showed:** Converters write link types 12 and 14 as 101, and 50 as 9. A whole converted file counted once, but a slice of it counted again.
- **Cause:** A capture's identity takes the usual number of a link type, and a record's print took the file's own.
- **Fix:** Prints take the usual number too, also for pktap.
- **Test:** `test_a_slice_is_a_copy_in_the_link_type_that_a_converter_prefers` in `tests/client/test_whole_files.py`. It checks the identity and the prints on the same files.
