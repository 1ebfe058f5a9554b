# P82: `packets` gave wrong CAN ids and pflog users from a big-endian capture

- **Found by** an independent tester of the clients and connectors, as a lead.
- **How it showed:** tshark read another id or user from the output than from the capture.
- **Cause:** These fields are in their file's byte order. `capture/evidence.py` writes little-endian files, and swapped only NFLOG's.
- **Fix:** It swaps all that `editcap` does, with the same code that recognises copies. A record's header shows its byte order.
- **Cost:** Each pflog packet that is written, and each cooked one without IP, takes a step in Python.
- **Test:** `test_fields_in_the_writers_byte_order_keep_their_values`, in `tests/capture/test_evidence.py`.
