# Reading kept captures on the nodes

The matrices have no ports, bytes, taps or order of packets. `packets` got them by pulling whole captures to the client, and had not finished one
busy source of a 2.5-billion-packet day after 100 s. `drill`, `packets`, `stats --window` and `--tap` all need the same thing: to read the pieces again.

The local figures are from a shared 32-core machine at a load of 20 to 75, on which the same run varies by a third. [Benchmarks](../docs/benchmarks.md#drilling-and-windows) has the current ones.

## One mechanism

A reader sends jobs to nodes. A job is a pure function of what it names, and leaves a large result as scratch on its node. The reader plans,
so a node holds no state about a question, and the coordinator does nothing for it. A folder runs the same jobs on threads.

| Option for large results | Cost at 120 nodes and 7.2 billion packets | |
| --- | --- | --- |
| Return them all to the reader | Tens of gigabytes through one machine, for `--by src,dst` (calculated) | No |
| The rounds' tree | Its cells are an address pair and one count, and the coordinator runs it. A drill's rows have up to six words of key and four values, and a reader must not queue behind a close, or before one | No |
| A tree of the same shape over hashes, run by the reader | A job adds at most 32 MB, and ranges narrow up to 32 times at each level | Chosen |

Scratch has one copy. If its node fails, the question is run once more from the start.

## Windows

A window's edges depend on how many selected, addressed packets came before it, which no record says once there is a filter.

| Option | Cost (calculated) | |
| --- | --- | --- |
| One job for each largest window, which fetches its pieces | 50 bytes a packet over the network, and 2^27 packets on one core take over 60 s alone | No |
| Count first, then read again | Two decompressions | No |
| Keep each piece's keys in order, and cut them afterwards | 8 bytes a packet of scratch, and one decompression | Chosen |

A job takes 2^21 packets, sorts its smallest windows, and adds them up size by size. Six sizes cost 51 to 116 ns a packet, in both orientations.
Each larger size is added from the blocks' tiles, not from the size below, so that all larger sizes run at once and need no more scratch.

## One tap

Leaves already hold a tap's cells. The reader adds them into a temporary file, and every reader then works unchanged on that. Scanning the leaves on the nodes would
make one host quicker, but each scan would fetch a slice of every leaf, and a lost leaf would fail it halfway. That was not built.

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
