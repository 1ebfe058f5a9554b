# P21: A pcap that is cut inside a packet which carries an earlier capture is refused as damaged

Status: open. Rank 3, promise.

- Found by: an independent tester of the clients and connectors.
- Promise: CAP-9.
- How it shows: The last packet is part of a copy of a capture from ten minutes before, and the cut falls at the end of one of the carried records. All 500 whole packets are refused. One byte earlier, they count.
- Cause: `pcap_is_damaged` in `capture/tails.py` takes any record that ends with the file, and whose time is within a day before the last packet's, for a hidden one.
- Suggested fix: Ask for a time that is no earlier than the cut record's own, less a second or so, as `hidden_until` does.
- Script: `tests/finds/captures/p21_cut_in_carried_capture_refused.py`.
