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

## Memory for strangers

A connection without a token allocates 360 KiB, so 2,048 of them and the requests' budget could together pass a core's gibibyte ([F4](bugs/F4.md)). But 2,000 nodes or readers may call one process at once.

| Option | State |
| --- | --- |
| Keep 512, and close the oldest | Not built. A sound crowd on busy machines would push out its own handshakes, and call again |
| A smaller buffer | Not built. Its size is compiled into uvloop |
| 512 have TLS state, and the others queue. While some wait, those that have had 2 s are closed | Built, and undone. 3,000 stalled connections allocated 172 to 196 MiB, for 494 to 661. But a new one waited 8.6 s behind them, and a sound crowd that was slower than 2 s was cut off ([X1102](bugs/X1102.md)) |
| The same queue, and close none early | Not built. 512 stalled connections would keep all others out for 30 s |
| Strangers and requests share 844 MiB, and the oldest strangers give way | Built. It needs no guess at how slow a sound caller is, and closes none while there is memory |

So stalled connections alone still allocate up to 720 MiB, of which under half is resident. They give it back as requests need it, down to 180 MiB. The nodes' own work is outside that sum, as it is outside the budget.
