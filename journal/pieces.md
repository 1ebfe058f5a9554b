# Spreading a capture over the cluster

**Problem.** In 0.4.0 one node received, counted and forwarded a whole file. With 40 separate taps and 120 nodes the slowest upload
took 12.6 s, where the same taps moved their files once in 3.4 s. We call that time the *floor*. A 10 GB gzip file took 320 s. Even bare
sockets needed 7 to 10 s to one node, so the path had to change. [redundancy.md](redundancy.md) is about the parity, and
[hand-over.md](hand-over.md) about the carry.

## Who runs an upload

| Way | For | Against |
| --- | --- | --- |
| A node leads it, and the holders report there | The tap is thin | That node's death costs the whole file, and a node of several processes must find the one that has the state |
| The coordinator leads it | One place | About 50 messages a file, from a thousand senders |
| **The sender runs it, and carries sealed replies** | No node has state between calls. Resuming is a list of replies in a file | Replies must be encrypted, and checked together at the end |

The sender's decisions are one class with no I/O, which a tap drives with threads and a node with its event loop. A model of the nodes on
virtual time found three faults in it before any cluster ran. A piece that had lost its carry waited for ever, since the piece before it
saw a count and owed nothing. Two dead spares took turns for ever. And a dropped link moved every stored piece that was waiting for its
count, which sent a 10 GB file 1.2 times as often as needed. Now a stored piece moves only if something else answers within a second.

A shard is stored by one call and counted by another. We meant to decode a piece while it arrives, and didn't. It would gain one walk, about
0.1 s, for each file and not for each piece, and a slow sender would then hold a counting thread. As it is, sixteen tiny files take 0.7 s
beside sixteen uploads of 144 kB/s, and 0.8 s alone. In 0.4.0 they took a minute.

The carry is pushed to the next node. If it were pulled, a node that is replaced would have to be named to the one after it, too.

## The roofline

CPU seconds for one zstd file of 5 million packets and 232 MB, on a busy 32-core machine with its disks in memory. The least is from
`python -m bench.upload_roofline`, and what we spend from `python -m bench.sending DIR costs` and `perf`. The sender made all the parity.

| Tap | Least | | Nodes together | Least |
| --- | --- | --- | --- | --- |
| Start Python and import | 0.2 | | TCP and the cipher, 1.5 times | 0.44 |
| Read the file, and twice more for the parity | 0.13 | | Write and sync, 1.5 times | 0.32 |
| Make the parity | 0.05 | | Checksum and sketch, 1.5 times | 0.09 |
| TCP and the cipher, 1.5 times | 0.44 | | Read twice, to verify and to count | 0.10 |
| | | | Decompress | 0.50 |
| | | | Walk, sort and encode | 0.20 |
| | | | Fifteen carries: make, send and keep | 0.25 |
| **Sum** | **0.8** | | **Sum** | **1.9** |
| **Spent** | **1.1 to 1.5** | | **Spent** | **3.4 to 3.7** |

The least is the best of three with nothing else to do, and the rest ran under a load of 45, so some of the gap is the machine's. By
`perf`, the tap's time is 50% kernel, 19% cipher and 20% Python, which is mostly its start. The nodes' is 27% kernel, 21% zstd, 20% Python,
9% copies and 8% cipher. On separate machines the tunnel adds 3.4 ns a byte to a tap, and 800 ns a packet to the nodes.

**A wrong guess.** An earlier probe had aiohttp with TLS at 290 MiB/s and blocking sockets at 720, so we planned a second server for shards.
Measured again, receiving a GiB cost 1.3 to 1.7 s on blocking sockets, 1.6 s with a buffered protocol on uvloop, and 1.8 to 2.1 s with
aiohttp. It cost 2.7 s only while the allocator was still giving its buffers back to the kernel, which a node's doesn't. So nodes kept aiohttp.
For the tap, `TCP_CORK` took a GiB from 1.85 to 1.65 s. Encrypting 256 KiB at a time in memory was no better, at 1.6 s.

## On separate machines

MACHINES

## Tiny files

A file of 20 packets costs the same calls as a large one. CPU for each of 500, on nine nodes of a busy machine, alternately:

| | Nodes, ms | Tap, ms | 500 files, s |
| --- | --- | --- | --- |
| 0.4.0 | 37 to 48 | 4.8 to 6.1 | 4.2 to 6.4 |
| The sender's five calls | 39 to 40 | 18 | 13.4 to 14.4 |
TINY

The target was 10 ms, and is missed. The profile is flat: two more copies, a lease, the receipt, the journal's three copies and five
synced files, at a millisecond or two each. Only putting many files in one upload would reach it.

## Rebuilds

Each piece is counted where it lies, so nothing moves. A node with a queue offers its last pieces to idle nodes of its group. The pieces of a node that is
away go to its whole group and straight to parity, and a lost carry is made again from the piece before.
