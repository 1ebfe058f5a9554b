# A one-core tap's last file

**Problem.** On 219 one-core nodes, the slowest of 40 taps took 3.5 s for 245 MB, where the floor was 1.55 s and the target is 2.5. That was two thirds of the close.
The nodes' logs and traces of one such close gave this. A background round ran throughout.

| Step | Seconds | Cause |
| --- | --- | --- |
| Until the first byte | 0.5 | Imports took 0.2 to 0.3. Then `--done` fetched a stamp in 0.12, and only then a lease |
| The pieces leave | 1.5 | The link |
| The tap's own parity | 0.7 more | Nodes made 7 of 120 stripes' parity, though they were two thirds idle |
| The chain ends | Up to 0.65 after that | A walk took 111 ms on average, and 25 at best. A carry of 1.35 MB took 48, and 14 at best |
| The commit | 0.25 | The coordinator, while 40 arrive together. One alone takes 0.06 |
| The sign-off | 0.25 | A second stamp, and the call |

## Changes

None has been timed by itself on separate machines, so the gains are projections from that trace.

| Change | Why | Gain, s |
| --- | --- | --- |
| The stamp is fetched while the pieces leave, and no file ends before it has come. The sign-off tries the same stamp first | It only has to be older than every receipt | 0.12 before the acknowledgement, and 0.12 after |
| A sender counts its pace from its first byte, and allows for what the kernel holds | It took 20 MB in socket buffers for sent, and left out its first 0.1 s. So it thought itself twice as fast, and that no node could keep up | Up to 0.3 |
| The next piece's node is greeted during every walk | A request of over 512 KiB closes its connection. [Greeting only now and then](cost-of-a-shard.md) had put a handshake into the chain, since its trial had smaller carries | 0.05 to 0.09 for each such hop |
| Recipes wait while another piece is walked on that core | They took half of the walk's core | Unknown |

With twelve nodes in namespaces and a tap's link of 1,400 Mbit/s, the old sender sent 1.1, 1.5, 1.5 and 1.3 times its file, and the new one 1.3 in all four runs.
Their times were alike, since those nodes shared three cores.

## On the same machines again

With these changes and others, the slowest of 40 took 3.2 to 3.8 s in five closes, and the median 2.6 to 2.9, against 3.0 to 3.25 before. The floor was then 1.9 s, so the target of 3.0 s is still missed.
In two of those closes, in seconds from a file's first byte, as the median (worst):

| Pieces stored | Own parity | A node's parity | The chain | The commit takes | Acknowledged |
| --- | --- | --- | --- | --- | --- |
| 1.51 (1.74) | 2.09 (2.53) | 1.86 (2.39) | 2.14 (2.57) | 0.30 (0.60) | 2.55 (3.00) |
| 1.55 (1.99) | 2.11 (2.63) | 2.23 (2.64) | 2.18 (2.85) | 0.24 (0.44) | 2.50 (2.97) |

**The gain from more delegation was a wrong guess.** Only a fifth of the taps delegated, since they knew their pace only after half a second. The node mostly ended 0.3 s before the rest.
But in two other closes one took 2.4 s, and made the slowest upload. A sender had reckoned with the median node, of 1.66 s. It now reckons with 2.25 s, so only a clearly slow tap delegates.
A file's first stripe also used to go to busy nodes. Straight after a backlog, 33 taps that those had slowed gave them this work too, so that exception is gone. Neither change has run on separate machines.

That run also limited each socket's unsent bytes to 1 MiB, to make the pace exact. It cost a sender 5% more CPU, in five pairs of runs in namespaces, so the sender now just deducts 3 MiB.

## What was left

- **A node needs 1.35 to 2.05 s for a stripe of 98 MB.** It moves five shards through one core, which costs about 1.1 s there. So a tap of 170 MB/s still sends 1.5 times its file. Two nodes that each make half would be the next thing to try.
- **The sender's CPU is flat:** the kernel 38%, Python 31% with its start-up, and the cipher 21%. `ssl` returns to Python for each 16 KiB, and has no switch for that.
- **The nodes' CPU is flat too.** Python has a quarter, over about 120 calls and 170 blocks a file. On loopback a stripe's parity costs nodes about 0.25 s more than receiving it does.
- Sending only the part of a window that the next piece uses would shorten each hop, but a carry would then depend on the next piece. And neither node can decode the block that lies across the cut without the other.
