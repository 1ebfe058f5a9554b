# P22: A file of nothing but zeros is refused

Status: open. Rank 3, promise.

- Found by: an independent tester of the clients and connectors.
- Promise: CAP-9: a file that ends in zeros, as a power cut leaves it, counts its whole records.
- How it shows: A power cut can leave the newest file with its size and none of its bytes. It is refused as no capture, so `build` publishes nothing. With its 24 bytes of header, the same file counts as 0 packets, cut short.
- Cause: `Records._sniff` in `capture/records.py` gives the zeros that were held back to `format_of`, which knows no such format.
- Suggested fix: Count a file whose content is all zeros as 0 packets, cut short. If it is to be refused, say that it holds only zeros, and document it.
- Script: `tests/finds/captures/p22_file_of_zeros_refused.py`.
