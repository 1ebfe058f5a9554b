# P20: a capture whose records had no wire length was acknowledged as empty

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** 1,000 whole IP packets gave 0 with no message, and `--remove-sent` removed the file.
- **Cause:** Every record with bytes and a wire length of 0 was passed over as filler.
- **Fix:** One that has a time, and holds an IP packet of its own length, refuses the file.
- **Cost:** None.
- **Test:** `test_packets_with_no_wire_length_are_not_passed_over_as_filler` in `tests/capture/test_doubts.py`.
