# T36: `--remove-sent` removes packets that a writer stored through `mmap` while the file was being sent

Status: open. Rank 2, loss.

- Found by: an independent tester of the clients and connectors.
- Promise: SEND-19.
- How it shows: A writer has reserved and mapped its file. It adds packets and closes the file between `send`'s read and the acknowledgement, which a paused cluster delays. 20 of 40 packets are counted, the file is gone, and `send` exits 0. With `pwrite` the file is kept.
- Cause: A store into a mapped page that is already dirty changes neither size nor time, so `Stamp` in `client/tapfiles.py` stays equal. `remove_sent` asks whether the file is open only after the acknowledgement.
- Suggested fix: Ask before reading too, and remove only a file that was closed at both moments.
- Script: `tests/finds/taps/t36_mapped_writer_loses_packets.py`.
