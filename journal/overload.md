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

## Restarted writers on 240 nodes

`python -m bench.restarts DIR` [had failed](cost-of-0.8.md#restarted-writers-strays-and-kills-on-240-nodes) on eight cores. To trace that, a copy of the source counted every call and every sign of life in each ten seconds.

1. **Each lease came just after its caller had gone.** Outside a backlog a node cut a request for a lease after 5 s. A backlog needs 150 leases, and each of 120 senders asks for one at a time, so the count stayed near 125. In 30 s the coordinator answered 1,440 requests, and 70 shards were stored. A new coordinator also began by telling of no backlog.
   A request now keeps its place, and a backlog outlasts its term.
2. **Slow calls were multiplied.** Each went through a second relay after 0.5 s, in batches of a few calls, and a failed one was repeated ten times a second. One late heartbeat brought a join from every node.
   A node that has waited 2 s for a lease now takes no detour, and sends a further batch of a kind only once 16 calls wait. The runs below had 256 there, which lost the order of the queue in a simulation. With 16, a small team's calls still lost up to 394 places of 1,000. So none is held back once the coordinator tells of a backlog, since it then paces the batches itself. Repeats wait longer until the next heartbeat comes. After slow heartbeats, joins are spread over up to six times as long.
3. **Nothing limited the uploads under way.** With 1,000 of them, nodes wrote over 3,000 signs of life a second, a heartbeat took up to 30 s, and about one file a second was acknowledged.
   No upload now begins while 32 offers are over 3 s old (`control/state/offer_gate.py`). The gaps between signs of life grow with the wait, to 1.5 s between nodes and 4 s for a sender.
4. **Work was thrown away.** A call's 20 s of patience for a new coordinator ran out while it was still in the old one's queue, so a kill cost each waiting file its readings. That time now begins with the first failure. An offer also failed if the journal's write took over 4 s, and now waits while that write goes on.
5. **A sender saw no progress after its last shard,** so any backlog of over ten minutes failed all its files together. Each answered offer and each reading now reaches the sender as a step (`node/steps.py`).

| Code | Cores, and the nodes' disks | Outcome |
| --- | --- | --- |
| Before | 16, one shared disk | Passed. Sending took 258 s, with over 670 retries |
| Before | 8, the same | 128 files in about 225 s, and a new term with no fault. Stopped |
| With 1, 4 and 5 | 8, the same | **Worse:** 46 files in about eight minutes, in three terms or more. Stopped |
| With 2 and [J471](bugs/J471.md) too | 8, the same | No file in 90 s, since the disk had all but stopped. Stopped |
| The same | 8, tmpfs | 231 files in 200 s. The first kill cost over 2,800 retries. Stopped |
| With 3 too | 8, tmpfs | **Passed.** Sending took 583 s, with three kills and one new term with no fault. All 4,348,668 cells were right |
| The same, with a newer rule for overlaps | 16, tmpfs | Every sender finished, in 334 s, with 24 retries and one new term with no fault. It **failed,** since [five packets counted twice](bugs/J473.md) |

Each row is one run on a machine with other work. Those on eight cores had the counters. **No cause's gain was measured by itself,** and the code from before was not run again on tmpfs, where it had first failed.

- **Wrong guess:** Keeping every request's place seemed enough. But the cut had also been what ended the multiplied calls, and without it they piled up.
- **Seen late:** The disk probes of 240 nodes, with other work, saturated the one disk. So the second and third rows may owe much to that too.
- **Cost:** While the gate is shut, a live tap's next append waits too. In the run that passed it was shut for up to about 100 s at a time. A sender that has long waited for a node notices its pause up to 4 s later. A node that is cut off keeps a request for a lease for about 15 s and not 5, though its sender asks another meanwhile.
- **Not shown:** Nothing ran on 2,000 machines, where the gate's two numbers may slow a backlog.
- **Tests:** `tests/simulation/test_wasted_work.py`, and `test_lease_turns.py`, `test_leases.py`, `test_exchange.py` and `test_giving_up.py` in `tests/upload/`.
