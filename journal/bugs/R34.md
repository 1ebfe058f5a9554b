# R34: `packets` makes a big-endian machine's NFLOG frames unreadable

Status: open. Rank 3, promise.

- Found by: an independent tester of the clients and connectors.
- Promise: READ-18.
- How it shows: tshark finds 10.0.0.1 in a big-endian NFLOG capture, and no IP packet in the copy that `packets` writes, with exit 0.
- Cause: NFLOG's attributes are in the byte order of their file, and `PcapngWriter` in `capture/evidence.py` copies them unchanged into a little-endian one.
- Suggested fix: Swap each attribute's length and type when copying such a frame, as libpcap does.
- Script: `tests/finds/readers/r34_packets_spoils_big_endian_nflog.py`.
