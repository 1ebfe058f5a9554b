# Reading kept captures on the nodes

The matrices have no ports, bytes, taps or order of packets. `packets` got them by pulling whole captures to the client, and had not finished one
busy source of a 2.5-billion-packet day after 100 s. `drill`, `packets`, `stats --window` and `--tap` all need the same thing: to read the pieces again.

The local figures are from a shared 32-core machine at a load of 20 to 75, on which the same run varies by a third. [The benchmarks of 0.6.0](figures-of-0.6.0.md#drilling-and-windows) have later ones.

## One mechanism

A reader sends jobs to nodes. A job is a pure function of what it names, and leaves a large result as scratch on its node. Jobs also do the planning,
so a node holds no state about a question beyond its scratch, and the coordinator does nothing for it. A folder runs the same jobs on threads.

| Option for large results | Cost at 120 nodes and 7.2 billion packets | |
| --- | --- | --- |
| Return them all to the reader | Tens of gigabytes through one machine, for `--by src,dst` (calculated) | No |
| The rounds' tree | Its cells are an address pair and one count, and the coordinator runs it. A drill's rows have up to six words of key and four values, and a reader must not queue behind a close, or before one | No |
| A tree of the same shape over hashes, run by the reader | A job adds at most 64 MB, and ranges narrow up to 32 times at each level | Chosen |

Scratch has one copy. If its node fails, the question is run once more from the start.

## Who plans

At first the reader decoded every receipt, described every piece and sent every job. A day's lists take about 700 bytes a piece, which is 10 MB at 120 nodes and 80 MB at 1,000.

| Option | The reader's work at 1,000 nodes (calculated) | |
| --- | --- | --- |
| The reader plans | 80 MB, 115,000 pieces, 1,000 handshakes and 6,000 jobs; for windows 85,000 jobs | No |
| Nodes beside the lists plan, and the reader passes their bytes on | 90 MB in and out, and 1,000 handshakes | No |
| Each planner sends its own jobs | Little, but each planner has 1,000 handshakes | No |
| Planners leave each team's pieces in scratch, and a lead fetches them and drives its team | 45 planners and 32 leads, and a line of metadata for each file | Chosen |

What still grows on the reader is that line for each file, a reference for each 2^18 packets of `--window`, and the tree of a drill with many rows. After a failure it also reads the lists, to find where the pieces now are.
A lead takes no core while it waits, or two readers' leads could keep each other's jobs from running.

## Windows

A window's edges depend on how many selected, addressed packets came before it, which no record says once there is a filter.

| Option | Cost (calculated) | |
| --- | --- | --- |
| One job for each largest window, which fetches its pieces | 50 bytes a packet over the network, and 2^27 packets on one core take over 60 s alone | No |
| Count first, then read again | Two decompressions | No |
| Keep each piece's keys in order, and cut them afterwards | 8 bytes a packet of scratch, and one decompression | Chosen |

A job takes 2^21 packets, sorts its smallest windows, and adds them up size by size. Six sizes cost 51 to 116 ns a packet, in both orientations.
Each larger size was first added from the blocks' tiles by itself, so six sizes fetched every tile six times. Now one job takes a range of keys from all of a span's blocks, and adds it up size by size.
A row that a range cuts is reported apart, and joined by the lead.

## One tap

Leaves already hold a tap's cells. The reader first added them into a temporary file, which took 2.7 bytes for each of the tap's packets through one machine. Now the nodes add them into tiles of scratch, hour by hour and then the day,
and every reader's scans run beside those. A tile that is lost or has expired is made again, and that reader then fetches slices for the rest of its life.
Scanning the leaves themselves would make one host quicker, but each scan would fetch a slice of every leaf, and a lost leaf would fail it halfway. That was not built.

## A full share on 12 separate machines

These had one core each and 720 million packets. Three were also control nodes, which take no data from 32 nodes up. They sent no files, so they were given up to 1.9 times a share, and they set the time of every run.
The day was loaded again for each row, since the stored format was changing, and so the shares differ between rows. Each figure is one run.

| Change, in order | `--by proto,dport`, s | Nodes' CPU, ns a packet |
| --- | --- | --- |
| At first | 73.1 | 415 |
| No node takes over another's pieces; leads; a piece is read once, past the page cache | 56.0 | 298 |
| Each 512 KiB chunk is described while it is in cache, and rows are made natively | 40.0 | 254 |
| A piece is freed when it has been read (11 machines, 642 million packets) | 29.8 | 249 |

In the last run the eight other nodes were done after 10 to 18 s.

**Taking over pieces was harmful.** It had been added on a guess. On these machines a byte costs its sender about 8 ns and its receiver 11, most of it in the tunnel. So sending a piece costs its holder 400 ns a packet, and reading it 250.
Making it from parity costs the others four times that. While it went on, the nodes spent a third of their time in the kernel.

The same cost decided how scratch is stored. The times are for packing and unpacking together, on the shared machine:

| | Plain | Packed with zstd -1 | Time | Saved on the network (calculated) |
| --- | --- | --- | --- | --- |
| A window's keys, for each packet | 10.2 B | 4.0 B | 39 ns | 118 ns |
| A drill's rows, for each row, with each byte of a row in a plane of its own | 40 B | 16.4 B | 91 ns | 448 ns |
| The same, without planes | 40 B | 19.3 B | 149 ns | 393 ns |
| Copies of packets, for each | 143 B | 58 B | 327 ns | 1,615 ns |

## On 120 separate machines

The first run, at `8477843`, had 9.97 billion packets. One host took 4.3 to 5.5 s. A trace gave 0.5 s to starting, 0.65 to planning and 3.6 to the slowest team. Of 27,498 pieces, 3,854 had been moved to even out the disks, and leaves
don't move. A node whose leaves were its own looked in 244 of them in 0.14 s, and one with 124 elsewhere took 3.9 s. Leaves are now asked where they lie, in two slices each and not three, and a piece is read only up to its last selected packet.

The day's drill took 52.8 s. In the like phase of `--window`, 117 nodes were busy at first, 78 after 26 s, 23 after 38 s and 2 after 46 s. So the limit is the slowest machine's decompression of its own share,
and the mean machine is done in less than half of that time. Four more attempts at the cost of a packet, against 225 ns, each as the median of 21 alternating runs on the shared machine:

| Attempt | ns a packet | |
| --- | --- | --- |
| Chunks of 256 KiB, not 512 | 229 | Not kept |
| Chunks of 2 MiB | 218 | Within the noise, and the least of each was 151 |
| Batches of 65,536 packets, not 32,768 | 219 | The same |
| No check of the zstd frame's checksum, since the shard's was checked | 217 | Not kept, for 4% |

What is left to gain is in giving nodes pieces in proportion to their speed. Helping a node that is several times slower, from parity, would also pay, and was not built.

A drill slowed a close there from 9.2 s to 11.8, nearly all of it in the round. A node gave way only while it had a task, and so read at full speed while others waited for its slices.
Jobs now stand still while the heartbeat says that a publication is awaited, for up to 6 s.

The second run, at `e9f6857`, had 7.41 billion packets and followed a rebuild. One host took 2.4 to 3.2 s, of which the client's CPU was 0.4. The day's drill took 107.6 s, and neither was traced.
The disks were being evened out, and one slow node had 199 blobs still to fetch. A piece is given to its slot's new node at once, so the likely remedy is to give it to the node that is leaving the slot until the move ends.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Cache the key's mask, and prefetch the hash table, `--by src,dst,sport,dport` | 391 ns a packet | 354 |
| Chunks of 4 MiB in place of 0.5, the same | 354 | 323 |
| The same chunks, `--by src` on a folder, 40 million packets on four cores | 15.1 s | 8.7 s |
| Ask the leaves before describing pieces: planning 25,000 pieces for one host | 0.95 s | 0.23 to 0.32 s |
| Narrow the tree only as far as the size needs: a test with three runs to a job | 61 s | 7 s |
| Give up on a leaf's node after 2 s, not 30: a test with a dead node, less a refused call of 30 s | 98 s | 11 s |
| Two jobs on each core, three runs each, warm and then with captures dropped from the page cache | 3.5 to 4.8 s; 3.8 to 4.3 s | 3.1 to 5.4 s; 3.5 to 4.8 s |

The last shows no gain here, where the disk is quick. It stays for machines whose disks are not, but that is a guess.

## Failures and wrong guesses

- On 120 separate machines with 22 million packets each, the first version took 17.0 s for a drill that used 6.9 s of each node's CPU. The cause was not traced.
  Three suspects were then dealt with: idle nodes now take a slow one's last jobs, a core has two jobs, and a slow handshake no longer starts a job twice. What each gains there is not measured.
- A job that was started twice left scratch that the reader didn't know of. A test found it. Now a job deletes its own if its reader has gone, and the reader notes late replies.
- `packets` used to list the day's receipts at the coordinator first. It now starts from the snapshot's own list, and asks only after a failure.
  So captures that were just deleted can be read until their blobs are gone.
- Sending and publishing 1.5 million packets took 1.3 to 1.7 s on six idle nodes, and 1.3 to 2.1 s during `stats --window`, in four alternating runs each. The machine's noise is as large as that difference.
- **A drill ran a node out of memory.** It stops at a piece's last packet, and the zstd decoder of a piece left unread was never freed: the library hides a reference from the collector.
  That had cost a few megabytes a piece unnoticed, and cost the whole piece once pieces were read into memory. Nodes reached 3.3 GB, and one was lost. They now peak at 640 MiB, and the benchmark prints that figure.
- A lead that passed on the end of a question told itself too, and so ended its own job before it had told the others. Under load that left scratch, which a test found.
- Printing 1.6 million rows one by one took 26 s. Merged, named and aligned by the column they take 7.7 s of the client's CPU on the shared machine at a load of 70.
