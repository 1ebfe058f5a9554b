# J92: a file that the fault checks sent as corrupt could be sound

- **Found by** the long fault run, at seed 302.
- **How it showed:** The judge said that a corrupt upload was acknowledged, and then that its day had 130 packets too many.
- **Cause:** The checks spoil a file by appending an impossible header of 16 bytes, and more records. This file had been cut just 16 bytes before the end of a packet, so the header became that packet's last bytes, and every record was in step. `tcpdump` reads as many packets from such a file as the product does. The checks' packets have no right checksums that could tell it apart. In a sweep of 5,520 spoiled files, cut at each of 46 bytes, the product took only the 80 of this kind.
- **Fix:** In that one case the header is appended twice, so that the second begins a record. Unlike [the change that was undone](J33.md), cut files are still spoiled, every other file has the same bytes as before, and no random draw moves. All 5,520 are now refused. The product is unchanged.
- **Cost:** None.
- **Test:** `test_a_spoiled_capture_is_refused_wherever_it_was_cut` in `tests/faults/test_captures.py`.
