# R1306: a list by service can name a row by its client's port

Status: open.

- **Found by** the design of [the table](../format-7.md#the-service).
- **How it shows:** A client on port 40000 talks to a server on 50051. `--by-service` lists the handshake under tcp/50051, and the rest under tcp/40000. Every packet is listed once, and `--service tcp/50051` has them all.
- **Cause:** Such a row keeps both ports, and a list names it by the lower.
- **No fix is possible for UDP,** or for a connection whose handshake is outside the selection. A server on 40000 with a client on 50051 can give the very same packets.
- **For TCP with its handshake one is possible, and was not built.** These options were only reasoned:

| Option | What stands in the way |
| --- | --- |
| Name the port on which that link has an open or an accept | Scans fold each slice of a tile by itself, so names would depend on where tiles and additions are cut. They would have to hold whole links with both ports, as a hunt does. Exports and hunts name rows too |
| Name the port on which any link accepted calls | It takes a second scan, and renames right rows whenever a client happens to use such a port |
| Name both ports | A server on 8080, which is now one row, would have one for each client's port |

- **Test:** `test_a_list_names_a_connection_by_the_port_that_its_handshake_shows` in `tests/analysis/test_table_edges.py` is expected to fail.
