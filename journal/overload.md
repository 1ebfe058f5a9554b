# Overload that fed itself

## The problem

No run of 2,000 nodes had closed since 0.6.0 ([J17](bugs/J17.md)). Those had four to nine nodes on a core. Here 60 real nodes and 110 senders shared four cores, which is 15 nodes on each:

    taskset -c 0-3 python -m bench.day local --nodes 60 --controls 5 --taps 4 --packets-each 8e5 --backlog-from nodes \
        --senders 2 --backlog-files 1440 --file-packets 5e5 --dir /dev/shm --steps "start backlog close:equal"

The coordinator changed about every 25 s. Each new one had to read the catalog and meet every node again, so it was busier than the last.

## The causes

Each is a fixed wait, after which work is given up and begun again at a higher price.

1. **A node accepted one connection in each turn of its loop,** as uvloop does. Once the kernel's queue outlasted the callers' patience, the node shook hands only with callers that had gone, and they queued again. The coordinator's queue was seen at 277, and with 80 nodes at its limit of 2,048.
   A node now takes up to 65 in a turn, and drops those whose callers have gone (`server/door.py`).
2. **Voters gave a ping up after 3 s,** so a busy coordinator was voted out as one that they couldn't reach. Each new ping was one more connection in that queue. A late ping now runs on and is shared, and its answer counts for a minute (`node/reach.py`).
3. **A standby took over after 2 or 5 s without a commit,** while a commit took 1 to 6 s. It now waits twice as long as the longest recent gap, up to 20 s (`store/gaps.py`). It doesn't where the catalog could then be proven only with the silent node, as in a cluster of three.
4. **A request to etcd was repeated every 0.25 s,** up to five times, and the losers' connections were closed. That wait follows the same rule. A coordinator also resigned for lack of an answer when its own loop had stood still, and that time no longer counts.
5. A recorded file was sent again if its acknowledgement was missed, and [a node whose echoes lagged](bugs/J32.md) was called down.

## What each gained

| Code | New terms in the backlog | Senders' retries | Backlog, s | Close, s |
| --- | --- | --- | --- | --- |
| 0.6.0 | 1 | 146 | 158 | 9 |
| Before, with only the fix for a missed acknowledgement | 9 | 1,009 | 287 | 16 |
| With 3, 5 and the first half of 4 | 4 | 447 | 204 | 23 |
| With 2 too; stopped after 558 files | 1 | 157 | | |
| With 1 too | 0 | 40 | 323 | 11 |

Every finished run's answers were right. Each row is one run, and other work shared its cores unevenly, so **the seconds can't be compared, and no gain in time is shown.** Cause 1 was not tried by itself.

## Wrong guesses

- We took the standbys' limit for the whole cause. With it mended, terms still ended every 40 s. Only a log of each way into a term showed the votes, and only `ss -ltn` showed why pings failed.
- "40 nodes on one core acknowledge nothing" seemed a collapse. But an idle node takes about 0.035 of a core, so 40 want more than they have before any file comes. The benchmark also had all its senders in one session, to which Linux gave only one node's share. Each machine now has its own.
- A new term calls every node down that has been silent for 2.5 s, though the last may have allowed it 12 s. One such term found nine nodes "up" again. Inheriting only longer silences was built and dropped, since a dead node would then stay up for longer through short terms.

## What is not shown

- **Nothing was run on 2,000 nodes,** so these causes are not known to be the ones that those runs met. The last of them kept its term.
- **Long rounds that make leaves again did not occur here,** and are not traced. The longest round that ended took 31 s.
- With 20 nodes on each core the cluster still crawls. Before the fix of cause 1 it took 30 files in two minutes. After it, and without the second half of 4, it took 208 in three and a half, in four terms, and some nodes heard no heartbeat for a minute. Both runs were stopped.
- With all the fixes, 40 nodes on one core took three files in five minutes, and voted one coordinator out.
- About 200 leases ran out in the last run of the table. No sender was told to send a file again for that.
