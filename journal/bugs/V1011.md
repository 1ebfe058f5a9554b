# V1011: Uploads from a new address are recorded, and can feed themselves

- **Found by** a reviewer of the code.
- **How it showed:** By reading.
- **Cause:** The filter had the addresses of the recorder's start.
- **Fix:** Every five seconds the recorder looks at which addresses have connections to the nodes' ports, and starts tcpdump again if the filter lacks one. A port that was never given is still not left out.
- **Cost:** Such a restart loses up to a second of packets.
- **Test:** `test_of_thousands_of_addresses_the_filter_gets_the_one_that_uploads` in `tests/ops/test_recorder.py`.
