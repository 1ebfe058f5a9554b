# Teams: who talks to whom in a round, and what a slow machine gets

The figures are from `bench.control_plane`, which is simulated, and from one machine.

## A worker's peers

**Problem.** The aim is about 100 peers for any process. With 1,000 simulated nodes and a whole day in one round, the busiest worker had about 400.
Each new peer costs a TLS handshake. Every band needs a slice of every leaf, and leaves were gathered in groups of 32 in ring order.
An hour has only 480 leaves, so a group spanned twice a team, at edges that differed from hour to hour.

| First level | Median peers | Busiest |
| --- | --- | --- |
| Groups of 32, stolen from the longest queue | | 402 |
| The same, stolen from the nearest worker | 316 | 388 to 408 |
| One group for each worker, of equal counts | 208 | 256 |
| **Worker i adds the leaves that lie on team i** | 123 | 179, and 199 as built |
| The same, without stealing | 99 | 150 |

We blamed stealing first, and changing it alone did nothing. Stealing from the nearest worker did nothing after the real fix either (212 peers against 210), and was removed. We kept stealing itself, because machines differ in speed by twofold and the slowest would set the level's time.
A close has too few leaves for any of this, and its busiest worker has about 65 peers.

Heartbeats were relayed along teams in the order of joining, and rounds used teams in ring order, without the nodes that were down. They are now the same teams,
so a lead's connections to its workers are always open, and a failure doesn't shift every later team.

## Bands that stay

**Problem.** Bands were cut afresh in each round, by the weight of the periods that it touched. A tile whose band moves to another team is fetched, and then shipped twice,
where one that stays costs only its additions. With 32 bands, a shift of 3% of the weight moves a band by its whole width. We found this by reading, not by a measurement.

| Option | Why not |
| --- | --- |
| Weigh only the whole day's tiles | Leaves overstate a day's growth severalfold, so the cuts would still jump after a large round |
| Send a task to its tile's holders, in whatever team | Nothing would ever even out the teams |
| **Keep the last cuts until a band has 1.5 times its share** | Chosen. The cuts are read off the tiles' holders, so nothing new is stored |

The price is a round up to 1.5 times as lopsided, and an occasional one that moves nearly everything. Its gain is unmeasured: it needs many teams, and links that cost something.

## Slow machines

One core counts the whole of a last file, so a machine ten times slower would hold a close for most of a minute. Each node times a small chore every two seconds.
One that takes four times the median gets no uploads and no tasks, and uploads avoid its group. It still received copies at first, which cost 64 separate machines up to 15 s in a close (quiet-nodes.md).
A machine that slows in the middle of an upload keeps that upload: from outside it looks the same as a slow tap.

A rebuild had no second attempts at all for counting. Now a node offers its last capture to each member of its group once a second, with the time that it expects to need.
An idle member accepts if that is three times its own time for a capture, and fetches the stripes, since sending the whole copy would cost the slow node about as much as counting it.
A scheduler in each team's lead would have done the same with more messages and one more role.

## 300 nodes on one machine

`python -m bench.day local --machines 300 --packets-each 6e5 --file-packets 2e5 --catalog etcd`, on 32 busy cores with 30 readers, gave right answers through ten bands.
Its closes took 1.1 to 1.2 s, 3.7 s with machines killed, 5.5 s paused, and 5.1 s without a zone. The first, which added most of the day, took 6.5 s.
The run then exhausted the machine's memory: each node keeps up to 128 MB of freed buffers, and had about 230 MB in all. That limits one machine to a few hundred nodes under load.
