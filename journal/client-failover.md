# How a client gets past a failed node

The close time includes nodes that are killed or paused at that very moment. A killed node is easy:
the connection is refused or reset. A paused one accepts connections and says nothing, and from
outside it looks like a node that is merely busy.

All figures are from one 32-core machine that other work kept at a load of 40 to 90.

## Calls and reads: race, don't time out

| First address paused | First call | Next call |
| --- | --- | --- |
| Try the next after 5 s, the longest that an honest call may take | 5.01 s | 4 ms |
| Try the next after 0.25 s without a TLS handshake, and keep the first going (chosen) | 0.26 s | 3 ms |

A short timeout that abandons the first attempt would fail every call on an overloaded cluster. Keeping
it going makes a wrong guess cost one repeated request. The handshake is what makes the guess good: a
paused node never finishes one, and a busy one does. So a connected node gets longer, by kind of
request: 0.5 s for a read, 1.25 s for a call, 1.5 s for a scan.

"Not now" from the coordinator (429) is asked again on the same connection, since another node would
only relay the same reply. One thread of a sender asks for a slot at a time. Otherwise 1,000 senders
with 8 files each would poll about 13,000 times a second (projected).

## Uploads: ask the node, then the roster

An upload is too large to race. When one makes no progress:

- **A timeout** can't be right: nodes stall their senders on purpose, as backpressure, and leaving a busy
  node repeats its work elsewhere.
- **Asking the roster** is right, but during a backlog every sender is stalled, and each would fetch a
  list of 1,000 members again and again (not built).
- **Chosen:** after 0.5 s, try a handshake with the node itself. Only if that fails, ask the roster. If
  the roster still lists the node, the trouble is between the two of them, and the sender leaves after 15 s.

Seconds from a fault half-way through a 108 MB upload to its receipt, on 8 nodes with etcd, five runs
each (`python -m bench.sending DIR faults`):

| Probe after | No fault | Killed | Paused |
| --- | --- | --- | --- |
| 1 s | 0.5 | 0.7 to 0.9 | 4.2 to 5.4 |
| 0.5 s (chosen) | 0.4 to 0.5 | 0.6 to 1.3 | 3.6 to 4.9 |
| 0.5 s, at twice the load | 0.5 to 0.8 | 0.9 to 1.5 | 3.8 to 5.8 |

Most of the pause's cost is the 2.5 s that heartbeats take to call a node down.

## The send path

Median of nine 260 MB uploads over loopback (`python -m experiments.send_path`, in release 0.4.0):

| | CPU-s | s |
| --- | --- | --- |
| Non-blocking socket, 256 KiB reads (chosen) | 0.29 | 0.35 |
| The same with `TCP_CORK` | 0.30 | 0.34 |
| `http.client`, 256 KiB blocks | 0.29 | 0.34 |
| `http.client`, defaults | 0.54 | 0.59 |
| aiohttp on uvloop | 0.32 | 0.48 |

I expected corking to pay, since OpenSSL writes 16 KiB at a time. Three runs showed no steady gain, so it
went; it is untested on a real network. The non-blocking loop is no faster than plain `http.client`. It
stays because a blocked `sendall` can neither see an early refusal nor leave a paused node.

## Start-up

Typer 0.29 and later import pydantic: a trivial command took 0.23 s against 0.11 s with 0.28, hence the
pin. Freezing the garbage collector at exit took a small query from 0.36 to 0.27 CPU-s. Raising its
threshold as well gave 0.255, but would also apply to nodes, whose garbage holds large buffers.
