# R34: `packets` made a big-endian machine's NFLOG frames unreadable

- Found by: an independent tester of the clients and connectors.
- How it showed: tshark found no IP packet in the copy.
- Cause: NFLOG's attributes are in their file's byte order, and were copied unchanged into a little-endian file.
- Fix: Each attribute's length and type are swapped when such a frame is copied.
- Cost: None.
- Test: `tests/kept/test_firewall_logs.py`.
