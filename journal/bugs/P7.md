# P7: sound IPv6 packets under MPLS counted as unaddressed

- **Found by** an independent tester of captures and their compression.
- **How it showed:** 100 of 500 packets had their addresses.
- **Cause:** The lists of next headers and address ranges were short, and a length that fits to the byte counted no more than a rough fit.
- **Fix:** The lists have the assigned values, options are followed, and an exact length, a transport checksum and labels 0 and 2 count for more.
- **Cost:** Counting rule 3. `rebuild` mends a day that rule 2 counted.
- **Test:** `test_any_sound_ipv6_packet_on_mpls_has_its_addresses` in `tests/capture/test_doubts.py`.
