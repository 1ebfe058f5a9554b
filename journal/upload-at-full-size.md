# The upload of a close, at full size

**Problem.** The slowest of 40 acknowledgements should come within about 1.3 floors. At `86c66224` it took 1.7 to 1.8 on 459 one-core machines, and 1.5 on 2,000 nodes, or 1.9 straight after a backlog.
Every node logs each shard and each count, so those closes could be taken apart. These are the median tap's seconds from the command's start:

| Close | Its own floor | First byte | Pieces stored | Parity stored | Counted | Its commit took | Acknowledged | The slowest tap, and the floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 459 machines | 1.92 | 0.49 | 2.44 | 3.08 | 2.94 | 0.15 | 3.37 | 3.96, 2.21 |
| The same again | | 0.41 | 2.16 | 2.92 | 2.73 | 0.25 | 3.19 | 3.76 |
| 2,000 nodes | 1.82 | 0.61 | 2.46 | 3.25 | 3.34 | 0.21 | 3.82 | 4.71, 3.12 |
| The same again | | 0.37 | 2.22 | 2.88 | 2.96 | 0.13 | 3.26 | 4.59 |
| The same after a backlog | | 0.47 | 3.04 | 3.54 | 4.58 | 0.15 | 4.76 | 5.99 |

So the pieces themselves take one floor. **Parity and the counting both end 0.6 to 0.9 s later, and to shorten only one would gain little.**

| Milliseconds: mean (slowest tenth, from) | 459 machines | 2,000 nodes |
| --- | --- | --- |
| Decoding a piece that has waited for its carry | 73 (154) | 66 (141) |
| Decoding one whose carry came first, as for half and for two in five | 152 (253) | 165 (298) |
| Passing the decoder's half of a carry | 41 (76) | 49 (96) |
| The walk, and passing the other half | 68 and 13 | 46 and 28 |
| One node's parity of a stripe | 1,563 (2,000) | 1,391 (1,840) |

The walks' chain was hardly ever the limit. The slowest uploads had a tap whose host took half of its time, a second stripe's parity on a node, or one piece that a node took three times as slowly as others.

## What was changed

**Two nodes make a stripe's parity.** One node had to receive four shards and send a fifth. Now the two nodes of the parity take blocks of 2 MiB by turns, make both sums of their own, and swap one. Each receives two and a half shards and sends a half, and the cluster moves as many bytes as before.
The swap is one request whose body and reply flow side by side, so no state outlasts a request, and a node's processes share none.

**A piece's recipes are made while it arrives.** It takes 0.6 s to arrive, and its node idles for most of that. The piece stays in memory for at most 5 s, on the loan that its count would take. A crowded node and a backlog skip this.
The count still reads the piece back from the disk. At first it did so beside the walk, which on one core took as much from the chain as had been gained. It now waits until the carry has left.

**A shard that lags moves early.** A shard used to be late after 1.25 s and 2.5 usual times. But a sender prefers its earlier shards, so a later one that has been stored shows what its core and link could do. If the rest of an earlier one would take half as long again as all of it elsewhere, it moves. A file may do that once, and once more for sixteen shards.
A count also gets new time when the next one has ended. One had been overtaken with only its sorting left, which cost that close's second slowest upload 1.4 s.

**A lease says whether the cluster has twenty nodes for each tap.** An ordinary tap then leaves two stripes of three to nodes, and sends 1.1 times its file.

## What lost

| Idea | Evidence | Why |
| --- | --- | --- |
| As much delegation on fewer nodes | The model's slowest upload took 4.18 s against 3.83 on 454 workers, and 5.55 against 5.09 on 214 | The nodes that make parity then have pieces too |
| Parity gives way to a node's pieces; needs idle nodes; weighs three times as much in the plan | 3.69 to 3.72, 4.00 and 3.70, against 3.70 in the model | Within its spread. In the real closes only one piece in 633 shared its node with such work |
| No short piece and no parity starts beside four longer pieces | Sorting the real arrivals gained the count 0.07 s on 459, and 0.17 on 2,000 | It delays the parity, which ended later still on 459. It was written, and not timed |
| The kernel's TLS, which could send a file with no copy | | These machines' kernels lack it |
| A shorter start | `send` imports for 166 ms, of which the libraries take 109. The imports that could go add up to about 20 | |

**A wrong guess** was that the 0.4 s which a third of the commits took was the search for copies. Those acknowledgements came in one bunch, and a search took 0.09 s.

## What stands in the way

- **A tap's start and its commit take 0.55 to 0.8 s,** which is 0.3 floors by themselves. The last piece's count takes 0.2 more. So an ordinary tap can't get below about 1.45 of its own floors.
- **A tap's core.** On a busy machine, a tap that made all its parity spent 243 ms on its start, 368 in TLS and TCP, 170 on reading, 85 on sums, 45 on twenty handshakes and 60 on calls and decisions.
- **A hop of the decoder's chain takes 115 ms** on these machines, and 45 alone. Its decoding is 13 ms of copying matches, 8 of keeping the content, 5 of checksum and 5 of packing the window. Keeping the content in place would gain a twentieth of a hop.
- **A tiny file** reached its nodes after 0.41 s on 2,000 nodes, was stored 0.03 later, and waited 0.45 for its commit. Under `send --watch` the last append was mostly stored after 0.25 s, and acknowledged after 0.67. Nothing was changed in either path.
