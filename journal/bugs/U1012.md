# U1012: A host with thousands of addresses can't record

- **Found by** an independent tester.
- **How it showed:** tcpdump's command was too long.
- **Cause:** The filter had a clause for each address.
- **Fix:** It has 64 at most: those that are seen to upload, and then each interface's first ones.
- **Test:** `test_of_thousands_of_addresses_the_filter_gets_the_one_that_uploads` in `tests/ops/test_recorder.py`.
