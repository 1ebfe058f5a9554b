# T404: Packets that are cut to their headers and have a wire length of 0 vanish

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A pcap file has 500 timed records. Each holds the sound headers of a longer IP packet, and states a wire length of 0. `send --remove-sent` has it acknowledged as 0 packets, removes it, and exits 0. If the packets are whole, the file is refused. With such a length in only 10 of 488 records, `build` counts 478 and says nothing, while `capinfos` counts all.
- **Promise:** docs/captures.md says that if a record with a wire length of 0 has a time and holds an IP packet, its file is refused.
- **Cause:** `walk_records` in `native/walk.c` asks `is_sound` with the captured length in place of the wire length. So IP's own length must fit the captured bytes, which it doesn't in a capture of headers, and the record passes for filler.
- **Fix:** The walk notes a timed record without a wire length whose IP header states more than was captured, and has another sign of being real. `admit` then refuses the file, as it does netsniff-ng's cooked ones. The walk itself still passes over the record, so stored captures are read as they were, and no new counting rule is needed.
- **Cost:** Such a file that an earlier release took is refused if it is sent again. The refusal doesn't give the record's offset.
- **Test:** `test_a_sliced_packet_without_a_wire_length_is_no_filler` in `tests/capture/test_recorders.py`.
