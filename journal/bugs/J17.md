# J17: 959 nodes did not take a full day, and the fixes had met only stand-ins

Status: open in part. The collapses that one machine shows with 15 nodes on a core are fixed. It can't show whether 959 or 2,000 take a full day, so that has no test.

- **Found by** a review of the project's own records.
- **How it showed:** In the only run on 959 machines no coordinator held, and the senders were stopped at 44% of the day. The [changes since](../crowds.md) had been tried without packets, rounds or audits.
- **What was tried:** `bench/overload.py` offers real files without rest to real nodes, all on eight cores. It then kills the senders, sends one more file, publishes, and checks the receipts and the total.
- **Result:** The collapse did not return. In all ten runs the coordinator stayed, a new file was taken within 3 s of the load's end, and the day was published within 4 s.

| Nodes | Senders | MB in a file | Seconds | Files acknowledged | Most MiB of a node | Limits |
| --- | --- | --- | --- | --- | --- | --- |
| 24 | 480 | 3.6 | 60 | 3,446 | Not measured apart from etcd | First |
| 40 | 1,600 | 0.36 | 60 | 4,832 | 468 | First |
| 8 | 400 | 22 | 60 | 302 | 701 | First |
| 64 | 3,200 | 0.36 | 90 | 4,009 | 521 | First |
| 3 of one core, on four | 600 | 3.6 | 30 | 400 | 1,082 | First |
| 3 of two cores | 900 | 3.6 | 40 | 795 | 2,696 | First |
| 3 of one core, on four | 600 | 3.6 | 30 | 390 | 778 | Second |
| 3 of two cores | 900 | 3.6 | 40 | 824 | 2,269 | Second |
| 3 of two cores | 900 | 3.6 | 40 | 1,172 | 2,085 | Final |
| 64 | 3,200 | 0.36 | 90 | 4,825 | 637 | Final |

- **What it did show:** With the first [limits](../limits.md), a small cluster passed its gibibyte for each core. The second kept only 64 connections after a shard, and took 42 whole files at once in place of 64. The final ones also have a budget of 384 MiB in place of 512.
  Each row is one run on a busy machine, so what each step gained is uncertain. With 900 senders, nodes of two cores are still at their limit, and what holds the rest was not traced.
- **Fix:** Those limits. Also, each sender that left a node's queue woke all the others, and each of them looked through the whole queue. Only the first is woken (`node/readiness.py`). That was found by reading, and its gain was not measured.
- **Cost:** Past 64 kept connections, a shard costs a handshake.
- **What is left:** The senders shared the nodes' cores, so they slowed down with them. This code has not run on 1,000 machines.
- **Test:** The benchmark fails if the coordinator changes or a file is missing. It is too large for CI, which has `test_only_some_connections_are_kept_with_the_buffers_of_a_shard` in `tests/cluster/test_limits.py`.
- **In 0.7.0:** 459 nodes took a full day twice, and kept their coordinator. 2,000 nodes on the same cores did not take all their files. On half as many cores, a later commit took 99.6% in the 305 s that it ran. See [the runs on separate machines](../thousand-machines.md).

## After 0.7.0

- **Traced:** 40 nodes and their senders on two cores took 480 files in 183 s, and closed in 9 s. Every answer was right, the term stayed, and no node was called down. Twice an upload was given up because its lease had run out while its sender was alive. On one core, no file had been acknowledged when the run was ended, about three minutes after its nodes were up. That was not traced.
- **One cause, shown in a simulation:** A renewal waited behind all new senders' requests. Once that queue outlasted the lease, the upload began again, and so added to the load. Whether that is why those two leases ran out is not known.
- **Fix:** Uploads that have begun have their own queue, on the relays and the coordinator (`PlaceMore`). It costs one more kind of batch.
- **Also fixed:** An upload counted as aborted a few seconds after it was recorded, so a sender that had missed the acknowledgement sent the whole file again. An upload that all its days have is now acknowledged again, unless a restore came between. The coordinator's lost terms had [four causes](../overload.md), of which the chief was a queue of connections whose callers had gone.
- **Cost:** Within a minute or two of a stall or a takeover, replacing a dead coordinator can take 20 s and not 2 to 5.
- **Still open:** Long rounds and leaves that are made again did not occur on one machine, and nothing was run on 2,000 nodes. With 20 nodes on a core, the cluster crawls and still changes its coordinator.
- **Test:** `tests/simulation/test_wasted_work.py`, `tests/simulation/test_starved_coordinator.py` and `tests/upload/test_accepting.py`.
- **Expected failure:** `test_forty_nodes_on_one_core_take_a_tenth_of_the_files_that_four_do` in `tests/cluster/test_starved_nodes.py` takes six minutes, so only `--runxfail` runs it. In its one run, on a core that had other work too, four nodes acknowledged 424 files in two minutes, and 40 nodes three. The coordinator didn't change in that run.
  An earlier try failed because of `bench/overload.py` itself. Its files differed in only one packet, so they were rightly refused or counted as overlaps. Each now has its own packets.
- **On 240 nodes:** A day of restarted writers, with kills, showed [five more causes](../overload.md#restarted-writers-on-240-nodes). It now goes through with 30 nodes on a core. The test of 40 nodes on one core was not run again.
