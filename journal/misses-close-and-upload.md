# The close and the upload: what is still missed

Each row is a target that 0.7.0 misses, or has not been shown to meet. The figures are copied from the linked files, which have their methods. Most are single runs.
"219" and "459" are [runs on so many separate one-core nodes](thousand-machines.md). The 219 had their share of a day, and the 459 a full day, which is twice theirs. The targets are for 1,000, which were not to be had.
[What is left now](waits-of-a-close.md#what-is-left-in-order-of-expected-gain) is newer. A roofline is worked out from measured costs, so it is a projection.

## The close

| Target | Best measured | Roofline | Attempts | Why the rest remains |
| --- | --- | --- | --- | --- |
| Answers 1 s after the last acknowledgement | 1.1 to 1.6 s on 219; 1.6 to 1.7 on 459 | [About 0.55 s](last-second.md#the-trace), for the round before the index | [An index](tile-index.md), [one call for each owner](light-rounds.md), [leads' pages](band-pages.md), [an early start and twelve gatherers](early-rounds.md), [standing back](standing-back.md). Larger tiles and a round for each file [lost](light-rounds.md#what-lost). Fewer owners was not tried | Each level waits for its slowest machine: the median gathering took 43 ms, and the slowest 950. That round also opened 1,443 connections |
| The same in 2 s with a late scanner or flood | 7.2 and 7.4 s on 459, after two were lost. [0.87 to 1.14](tile-index.md#real-nodes) on one dense node | Not worked out | Only the above, and the earlier [helpers for a burst](last-second.md#wrong-guesses) | Not traced |
| A close under `send --watch` in 2 s | 2.3 s on 219; 4.3 on 459 | Not worked out | [Light rounds](light-rounds.md). Comparisons of files [run side by side](thousand-machines.md#219-nodes-twice) | Small files start no round early, and the round waits as above |
| With the coordinator and 1% killed, 5 s more than a close's target: 9.2 s | 11.1 s on 219; 15.4 on 459 | Not worked out. The takeover alone waits 2 s | [Stand-ins beside the round](stand-ins.md#nodes-that-were-absent-before-the-round) | In one such close, an inherited lease seems to have [held two sign-offs](backlog.md#what-was-left-alone) for 8 s |
| The close after a backlog in 8.4 s | 9.1 s on 219; 22 on 459, where 0.6.0 took 11.6 on 445 others | Not worked out | [Rounds that double, and wait for a busy holder](backlog.md#rounds-that-fell-behind): 52 s to 22 | It waits for the backlog's last round, which waits for its slowest saturated node |
| A late file's CPU at most doubles as the day grows tenfold | [2.5 times](tile-index.md#real-nodes) on a real node; [3.3](tile-index.md#no-top-lists-in-an-index) without a node's fixed costs | [40 ns a new stored cell](tile-index.md#one-worker), whatever the day holds | The index, floors, and no top lists in an index. Larger tiles gained nothing | 2,000 packets touch about 145 tiles, and each costs 0.65 ms, of which its index's new file is the largest part |
| Forty late files write at most ten times their 4 MB ([J28](bugs/J28.md)) | [20 and 24 MB](tile-index.md#what-late-files-write) on four nodes, for smaller files, after a first set wrote 196. 2.4 to 2.8 GB on 459 and 219, with all other work of those seconds | A block of 4 KiB for each copy and index of each owner, which on 1,000 is over the target | [Additions](additions.md). No index for a cold tile's first gain | The roofline. The gigabytes were not split by cause |
| `--so-far` at most 10 s old for an hour, at 80 million cells and 135,000 packets a second for each core ([J31](bugs/J31.md)) | [7.7 s at worst](tile-index.md#live-taps-on-a-dense-day), for 348 s on one node. [Up to 78 s, and a close of 42](large-site.md), with 300 taps on 256 machines | The watcher's own 3 s, and one round | The index, and light rounds | An hour has not been run. 300 taps' appends fill a coordinator of one core |
| 1,024 MiB a core | At most 931 on 219; 1,195 and 1,412 on 459. At [the large site](large-site.md), 985 in the backlog and 1,105 under live taps | [About 750](backlog-memory.md#what-bounds-each-part) for the bounded parts of uploads and connections | [Loans, fewer idle connections, and a bound on a round's additions](backlog-memory.md). Only the large site had the last | The nodes that peaked were not traced. Nothing bounds the replies that a node holds for all its readers |
| A rebuild in 35 s | 58 s on 219. Not run on a full day | [26 s](rebuild.md#who-waits-for-whom) of an average core | [Batches, and pieces that go back to their holders](rebuild.md#on-219-machines), which came after that run. [Help from neighbours and even pieces](rebuild.md) lost | The median node counted for 14 s, and the slowest for 32. The tree does not run beside the counting |

## The upload

| Target | Best measured | Roofline | Attempts | Why the rest remains |
| --- | --- | --- | --- | --- |
| The slowest of 40 acknowledgements within 1.3 × floor + 0.5 s: 3.0 s on 219 | [3.2 to 3.8 s](one-core-tap.md#on-the-same-machines-again). One file of 1.6 GB has not run on separate machines in this release | The floor, 1.9 s | [Recipes](recipes.md), [a stamp beside the pieces, and greetings](one-core-tap.md#changes). More parity on nodes lost | The tap's own parity and the chain both end about 0.6 s after the pieces. The commit takes 0.3 |
| On loopback, 1.3 × floor + 0.3 s: 0.70 to 0.83 s for 250 MB | [0.81 s for zstd, and 0.92 for gzip](recipes.md#results). Files of 1.6 GB meet it | 30 ns a packet in the chain, which takes 32 to 53 | Recipes, and [a shorter start-up](cost-of-a-shard.md#what-each-change-gained) | The chain begins only 0.47 s after the command |
| A tap that is its own limit sends each byte about once | [1.00 to 1.11 times](parity-while-sending.md) at up to 820 Mbit/s; 1.5 at 170 MB/s | Once | Parity on idle nodes | [One node needs 1.35 to 2.05 s](one-core-tap.md#what-was-left) for a stripe, so a fast tap is quicker itself. Two nodes for a stripe were not tried |
| Nodes spend 3.5 times a file's decompression, and the sender 1.3 | 4.7 and 1.9 in 0.6.0. The ratios were not measured again, but both ends now take [about 0.9 of that CPU](cpu-of-a-packet.md#the-step-from-764-to-849) | [157 ns a packet](cpu-of-a-packet.md#the-roofline) on nodes, which spend 350 | [Ten changes](cpu-of-a-packet.md#what-each-change-gained), and [other TLS libraries](cost-of-a-shard.md#other-tls-libraries) | Both profiles are flat. `ssl` returns to Python for every 16 KiB |
| A lower fixed cost for a shard | [846 ms for a file of twelve tiny pieces](cost-of-a-shard.md#the-trace), from 960 | Storing a shard takes 3 ms | [Seven changes](cost-of-a-shard.md#what-each-change-gained) | It is spread over 190 calls, of which a new protocol would save at most 40 |
| A backlog of 0.6 million packets a second for each node | 0.39 on 219; 0.31 on 459, where 0.6.0 had 0.36 on 445 others | [724 ns a packet](backlog.md#the-roofline), without sending it. The target allows 1,670, and a machine spent 2,180 | [The CPU of a packet](cpu-of-a-packet.md), [fewer and larger rounds](backlog.md#who-pays-for-the-adding), and since those runs [fewer calls](backlog.md#calls-that-only-a-close-needs) | Each core also sends, and the node's own process has under half of a packet's cost |
| A backlog fills the disks evenly | Only [in a model](even-backlog.md): 395 to 404 shards a node | Equal shares | A fuller disk counts as busier | Not measured on real disks |
| One tap follows 10 million packets a second | [6.1 to 7.8 million](fast-taps.md) against stand-ins. 9.6 and 10.3 in a quiet minute, with the search for writers stubbed out | 2.5 million for each core | Larger appends, cutting ahead, and joining without the interpreter's lock. A way that reached 12 to 14 million needs a private field of `ssl` | That lock is held for 98 ns a packet. A process for each few files was not tried |
| `build` as quick as the best peer | Packets only: [0.95 and 1.15 times its time](recipes.md#results) on one core, and 1.3 on eight. [Later, on fewer files](build-speed.md#where-the-gap-to-the-peers-is-now): 1.26 on one, and 2.5 with bytes and services | Decompression, which is [over half](build-speed.md#a-third-pass) of the time | [Several passes](build-speed.md), and [four more variants](cpu-of-a-packet.md#build) | The peers are timed without start-up, checks, syncs, bytes or the second orientation |
