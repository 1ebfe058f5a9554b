# P21: a pcap that was cut inside a packet with older records was refused

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** All 500 whole packets were refused.
- **Cause:** Any record in the tail from the day before on was taken for a hidden one.
- **Fix:** Records that are older than a sound cut packet, and lie in its payload, are carried by it.
- **Cost:** None.
- **Test:** `test_a_cut_packet_may_carry_older_records` in `tests/capture/test_doubts.py`.
