# What a caller can make a node hold

**Problem.** Nothing bounded connections, heads, bodies or uploads in sum. A few hundred requests took a node past its gibibyte, and idle connections ended it.

**Decision.** Each process has a door (`server/door.py`), which limits connections, and a budget (`server/budget.py`), which limits memory. [The API's page](../docs/http-api.md#limits) has the numbers.

| Option | State |
| --- | --- |
| A short `keepalive_timeout` in aiohttp | Not built. It would also close the nodes' pooled connections, and it starts only after the handshake |
| Refuse new connections at a limit | Not built. Idle ones would then keep out the heartbeats, so the oldest without a token is closed instead |
| Let requests wait for their turn, unread | Not built. By the sizes of its buffers a waiting upload holds over 1 MiB, which is a third of what one at work takes |
| A budget for each role | Not built. One faulty tap would still keep all the others out |
| A token may hold three times what it leaves free | Built. It goes for memory and for requests under way. It needs no count of tokens, and one that is alone gets three quarters |
| A reserve for tokens that hold little | Built, since four greedy tokens leave less than one file ([G21](bugs/G21.md)) |
| Refuse, and let aiohttp or TLS close the connection | Tried. Each then decrypts what still comes, for 10 to 30 s, and 1,400 refused heads took a node to 984 MiB |
| Refuse, and discard the rest beneath TLS | Built. The reply still arrives, and the connection holds no buffer |
| Find unknown JSON fields with `forbid_unknown_fields` | Not built. The same types are read from the catalog, where a later release may add fields. Counting commas and brackets first bounds the second decoding |

The nodes' own requests are outside both limits. Otherwise nodes that each pass on a whole file would refuse each other's shards.

The weights of the budget are estimates of buffers, and no measure of what a request really takes. The work that a request starts, such as a scan or a count, has limits of its own.

## Turns at TLS

2,048 connections without a token were too many to give TLS state to ([F4](bugs/F4.md)), and too few to give up: 2,000 nodes may call one coordinator at once.

| Option | State |
| --- | --- |
| Keep 512, and close the oldest | Not built. A sound crowd on busy machines would push out its own handshakes, and call again |
| A smaller buffer | Not built. Its size is compiled into uvloop |
| Give TLS state only once a byte has come | Not built. One byte would get round it |
| 512 have TLS state, and the others queue. While some wait, those that have had 2 s and 20 turns of the loop are closed | Built. The limit of 2,048 still closes the oldest, so a fast flood moves the queue on and can't hold it |

The first version freed a seat before the loop had freed its buffer, and so took 303 MiB for a moment. A connection that has waited now lets three turns pass.

One node of one core, on a busy machine, with 3,000 stalled connections and one run each:

| They have sent | MiB allocated, before | After | Seconds for a new connection's call, before | After |
| --- | --- | --- | --- | --- |
| Nothing | 661 | 172 | 0.1 | 8.6 |
| The first message of TLS | 652 | 188 | 18.6 | 18.5 |
| Most of a head, too slowly to reach 2,048 | 494 | 196 | 0.0 | 0.0 |

So a new connection can wait for up to four rounds of 2 s while over 512 others stall. Those that have shown a token don't wait.
