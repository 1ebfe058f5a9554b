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
count, which added a fifth to a 10 GB file. Now a stored piece moves only if something else answers within a second.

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

One-core machines, whose traffic runs through a tunnel on that core. Forty taps each send 245 MB of zstd at once to 120 nodes, or eight to 24.
Each figure is the slowest tap's acknowledgement in one run, in seconds, with `send`'s start. Equal runs differ by about 0.5 s, and most
steps changed several things, so few gains can be told apart.

| Step | Nodes | Equal files (floor 2.2 on 24, 2.7 on 120) | One of 0.7 or 1.6 GB (floor 6.1, 10.1) |
| --- | --- | --- | --- |
| Three streams; shards give way to walks for 0.1 s | 24 | 5.5, 6.2, 6.7 | 11.5 |
| Six streams | 24 | 6.0, 5.0, 5.8 | 11.5 |
| Six, and the sender makes all parity | 24 | 5.3, 5.1, 5.4 | 14.0 |
| That, and shards don't give way | 24 | 5.9, 5.6, 5.9 | 15.3 |
| Six for each file, the earliest piece first, one walk at a time at niceness -10 | 120 | 6.2 | 16.0 |
| Eight for each tap, two shards read at once, niceness -5 | 120 | 5.6, 6.1 | 20.0 |
| The first two pieces alone; a large file keeps leaving its parity to nodes | 120 | 7.3, 6.3, 5.9; on an empty day 6.2, 5.8, 5.6 | 17.9, with its round |
| On an empty day, with no niceness | 120 | 5.9, 6.0, 5.6 | |
| On an empty day, with niceness, and pieces of 24 MiB | 120 | 5.3, 5.5, 5.6 | |

So niceness went, and a usual file's pieces grew. 0.4.0 took 12.6 s for the equal files and 34.5 s for the large one, on other such machines.

**The target of 1.3 times the floor and half a second was missed**: 4.0 s and 13.6 s here. [late-binding.md](late-binding.md) goes on from there. Two lines of the roofline held it.

- **The walk is serial, and is mostly zstd.** An idle machine walks 17 MB in 0.09 s and passes the carry in 0.04 s. That is 130 MB/s, about what a tap sends.
  While forty files arrive, each node's tunnel takes half its core, and a piece takes 0.18 s and 0.09 s. Half a second goes to starting `send`.
- **A slow tap's core.** The slowest had its pieces counted at 4.0 s, and its parity out at 5.6 s. See [redundancy.md](redundancy.md).

### The collapse

With six streams for each file, forty taps of eight files each collapsed 120 nodes. The backlog took 332 s, 35 taps failed, every byte was sent ten times, and nodes were
called down 1,114 times. Twenty streams made one turn of a node's event loop last over a second. Senders took that for a stopped node, and sent the shard elsewhere.
A node that was called down cost every upload all its shards there. It hadn't shown on 24 nodes, with half the streams.

We changed five things at once. A tap's files share eight streams. A node reads two shards at a time. A sender's patience is twice the longest silence that has lately ended well.
It overtakes at most one shard in sixteen. And finished shards stand until the upload's end. The same backlog then took 55 to 68 s, and no node was called down.
That is 0.25 million packets a second for each node, against a target of 0.8, and 0.4.0 took 52 s. The nodes are half idle. The run ends with its largest file, of 2.3 GB,
whose pieces are walked one after another on busy nodes.

### A thousand senders

On 1,000 machines, 954 senders of eight files each brought the five control nodes to a stop. A sender knew only their addresses, and asked them all when one was slow, with a new
handshake each time. Heartbeats and etcd starved, and it never recovered. Now only a process's first lease goes to a control node. Later ones go, one at a time, to two nodes that an
earlier lease named, which forward them over open connections. A further file waits three times as long as the last lease took. A node forwards twelve calls at once, and tells the
rest to wait. With one file a sender, the one-core coordinator was still saturated, at 20 files a second. Comparing eight groups for each stripe was a tenth of
its work, so it compares two while over 100 uploads are open. **We have not run these changes on 1,000 machines.**

### Faults

With 18 nodes on one machine, a file of 232 MB took 1.7 to 1.9 s, 1.7 to 2.0 s with a holder killed, and 2.4 to 2.9 s with one paused. A file of 10 GB got through
a link that lost everything for 5 s in every 20, in 66 s. It was sent 1.04 times, and no node used over 254 MiB. A tap used 70 MB.

## Tiny files

A file of 20 packets costs the same calls as a large one. CPU for each of 500, on nine nodes of a busy machine, alternately:

| | Nodes, ms | Tap, ms | 500 files, s |
| --- | --- | --- | --- |
| 0.4.0 | 37 to 48 | 4.8 to 6.1 | 4.2 to 6.4 |
| The sender's five calls | 39 to 40 | 18 | 13.4 to 14.4 |
| One request to a node that kept the tap's last file | 31 | 2.3 | 6.8 |
| That, shared among the three nodes that kept it | 36 to 38 | 2.6 to 2.9 | 6.6 to 9.5 |

The target was 10 ms, and is missed. The profile is flat: two more copies, a lease, the receipt, the journal's three copies and five
synced files, at a millisecond or two each. Only putting many files in one upload would reach it.

## Rebuilds

Each piece is counted where it lies, so nothing moves. A very slow node offers its last pieces to idle nodes of its group. The pieces of a node that is
away go to its whole group and straight to parity, and a lost carry is made again from the piece before. [rebuild.md](rebuild.md) has the figures, and [backlog.md](backlog.md) a node's roofline on separate machines.
