# S1001: a crowd of readers collapsed the control nodes

- **Found by:** a run of 2,000 nodes on release 0.10.0, in which 2,041 clients opened a day at once and read their shares of its tiles.
- **How it showed:** three quarters gave up after 30 s. With convoys all were answered, in 8 s and on another day in 20. But the control nodes grew to between 1.6 and 2.5 GiB, their loops stood still for over a second, and the coordinator was deposed.
- **Cause:** first each call of `find-manifest` went to the coordinator on a connection of its own, which `server/convoys.py` ended. What was left was the roster, which a reader of tiles needs. It was built and encoded for each request, and written in one piece, so each connection kept TLS buffers of its size. That was 58% of the control nodes' samples. Each convoy also fetched the manifest anew, and a reader that didn't get it within a second asked for the roster too.
- **Fix:** `server/openings.py` encodes the roster once for each change, and compresses it for clients that ask. A process fetches each manifest once. Both go out through `Replies`, in writes of 64 KiB from one copy. A client whose handshake ends after another node has answered no longer sends its request.
- **Test:** `tests/cluster/test_openings.py` counts the fetches, encodings and writes. `tests/client/test_requests.py` has the late handshake.

`python -m experiments.opening_crowd` gave these for 2,000 readers at five one-core control nodes, in turns on a machine with a load of 70 to 95. All readers were answered. Its roster and manifest are padded, and its readers share 16 processes, so the seconds are mostly theirs.

| Code | The largest node's peak, MiB | The nodes' CPU, s | Last answer, s |
| --- | --- | --- | --- |
| Before | 1,335; 1,266 | 36; 33 | 10.5; 8.2 |
| One copy, in small writes | 211; 246; 227 | 18; 23; 19 | 5.8; 8.3; 6.5 |
| The same later, on a busier machine | 284; 302; 220 | 28; 24; 24 | 18; 15; 13 |
| In turn with that, without late requests | 302; 253; 208 | 26; 19; 23 | 18; 11; 17 |

A third run of the old code failed on the experiment's own stub, which has been mended. The last row's gain is within the noise.
What remains is flat: handshakes, HTTP and the writes. A node's memory still grows by about 0.3 MiB for each connection, up to the door's limit.
