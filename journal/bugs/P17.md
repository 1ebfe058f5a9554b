# P17: a pcap with time footers was refused once a footer reported drops

- **Found by** an independent tester of captures and their compression.
- **How it showed:** A file of 400 packets that tshark reads was refused.
- **Cause:** A footer whose last words could be lengths was taken for a swallowed header.
- **Fix:** What follows decides. With a usual header there it is a footer, unless it is a whole record with a packet.
- **Cost:** None.
- **Test:** `test_a_footer_may_report_dropped_packets_and_come_before_a_step` in `tests/capture/test_doubts.py`.
