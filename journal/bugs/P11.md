# P11: an appended pcap could pass as one packet, and one sound packet could get a file refused

- **Found by** an independent tester of captures and their compression.
- **How it showed:** 15 packets went missing with no message, and a sound file of 401 was refused.
- **Cause:** Times alone told a carried capture from an appended one, and a last record was never judged.
- **Fix:** A right transport checksum makes it one packet, and a wrong one with a file header refuses the file. Times decide only when the checksum is unknown. The refusal says how to split or convert the file.
- **Cost:** A sender who forges a wrong checksum on a quiet link can still get a pcap refused, and `editcap -F pcapng` then gets it counted.
- **Test:** `test_an_appended_capture_may_not_exactly_fill_a_cut_record` and `test_a_packet_with_a_right_checksum_may_carry_a_capture_of_any_time` in `tests/capture/test_doubts.py`.

That refusal is only a cost. The same bytes could be an appended capture, and nothing is counted wrongly, so it has no expected failure.
