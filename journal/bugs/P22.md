# P22: a file of nothing but zeros was refused

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** `build` published nothing after a power cut.
- **Cause:** The zeros were searched for a format's magic.
- **Fix:** It has no packets, and is cut short. So is one whose zeros begin inside its header.
- **Cost:** None.
- **Test:** `test_a_file_may_be_zeros_from_its_header_on` in `tests/capture/test_doubts.py`.
