# P20: A capture whose records have no wire length is acknowledged as empty, with no message

Status: open. Rank 2, loss.

- Found by: an independent tester of the clients and connectors.
- Promise: B2 and CLI-7. The counting rule calls such records filler, but the user is never told that any were passed over.
- How it shows: A writer leaves the wire length at 0 in 1,000 records that have true times and whole IP packets. `send --remove-sent` reports 0 packets, exits 0 with nothing on standard error, and removes the file.
- Cause: `walk_records` in `native/walk.c` skips every record with captured bytes and a wire length of 0, and keeps no count of them.
- Suggested fix: Count the fillers. Refuse a file whose fillers hold IP packets, or at least one that has fillers and no packet.
- Script: `tests/finds/captures/p20_no_wire_lengths_count_nothing.py`.
