# Why a round took six minutes on 2,000 nodes

## The problem

[2,000 nodes on 459 cores](thousand-machines.md#2000-nodes-on-the-same-machines) offered 11,520 shrunken files at once. A round of 1,381 files took 62 s, and the next, of about 2,800, never ended. A tenth of the senders gave up.
Only the control nodes' logs were kept, so the causes come from those, from the code, and from `experiments/many_leaves.py`, which runs the real coordinator and leads among 2,000 stand-ins.

The log showed that the round had started again four times, three of them because a call got no answer. Leaves were made again 1,838 times, nearly all after the publication had been asked for.
Among the nodes called down were those on the first three machines, in turn, which are the first band's leads.

## The roofline

Each band reads a slice of every leaf, so each worker of a team of 45 makes a 45th as many reads as the round has leaves: about 700 for 33,000. If it reads only from its own stretch of the cluster, it has 45 peers.
At an estimated 2 ms for a read, with four or five workers to a core, that is 7 s. Cells hardly matter: these leaves had a hundredth of the usual number.

## The causes

1. **A round's size was judged by its cells alone.** So this one passed for a close. Twelve workers of each team were to gather everything, and the others stole their tasks, and so read from all over the cluster, mostly over new connections.
   A lead that was quiet for 1.5 s, or was called slow, lost its band, which began again. And once a publication was asked for, no task waited for a leaf's busy holder. A round of over 4,000 leaves is now *long*, like one of many cells.
2. **Each idle worker looked through every queued task, at each turn of the lead.** That includes the guests that hold a band's old tiles, who may take none of the gathering tasks. 0.6.0 did that too.
   The lead now goes through the tasks once, to learn who could take any.
3. **Nodes that share a core were called slow,** 20 to 80 at a time, and each verdict cut the reads from that node. In a backlog or a round of many leaves, a CPU is now compared with the slowest of the quickest nine tenths, and not with the median.
   Such a round also gives silent nodes the 7.5 s that a backlog gives them.
4. **A sender asked again after 5 s in the queue for leases,** and went to its back. In a backlog its node now sends it signs of life, so it keeps its place, and the coordinator answers in order.
   Requests for leases and offers have one bound: 200 of a kind are under way. A sender's later files no longer use up their time while its earlier ones get leases.

The stand-ins' round of 2,762 files, in one run each:

| Code | Attempts | Reads; one node's most | Reads that need a handshake | The busiest lead's CPU, s |
| --- | --- | --- | --- | --- |
| As on the real machines | 15,119 | 613,000; 1,182 | 471,000 | 8.6 |
| The whole team gathers | | | | Stopped after 200 s in the round before, with 99% of the samples in stealing |
| And one look through the queues | 28,036 | 606,000; 667 | 174,000 | 1.1 |

Causes 3 and 4 have tests, but no figure of their own.

## A holder that comes back

On the 256 nodes of [the large site](large-site.md), two nodes were down for a moment, and a round then waited 200 s for their 926 leaves to be counted again.
A task now stops waiting for stand-ins when the holder is up again. The counting that has begun still goes on until the round ends.

## Wrong guesses, and what was left

- **The limit of 256 idle connections and the doubled steps** were suspects, and both stay. Stealing gave workers new peers, which no larger pool would have spared their handshakes.
- **`bench.crowd` seemed to show 16 ms of the coordinator for each file,** with 954 nodes. Its taps were not listed, so each file was compared with every other tap's of the same minutes. With 120 nodes that was two thirds of the samples.
  With listed taps and 200 nodes, a file takes 2.6 ms at 185 files a second, heartbeats included. Placing is a seventh of that. So listing the taps matters in a large backlog.
- **The coordinator's targets, of 0.1 of a core when idle and 0.3 in a backlog, are not shown to be met.** Looking at every disk's room for leases was 5% of its samples on 2,000 nodes, and is now done an eighth as often there. Nothing else got cheaper.
- **A worker reads each hour's leaves in a task of their own,** so it asks one holder up to 24 times. One call for all hours would cut these reads about tenfold, by count. It was not built.
- **240 nodes on one machine don't show any of this.** Their rounds kept up, with at most 1,262 leaves. Five of 235 senders gave up after 30 s without a reply, probably because Linux gave all the senders together one node's share of the CPU.
