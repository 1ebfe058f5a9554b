# J312: redundancy was not shown to return within 180 s

Status: open in part. A reader's pass no longer stands still for other work. Its seed has since passed twice, but with recoveries of up to 177 s against a limit of 180, and readings of up to 156 s.

- **Found by** a review of the project's own records.
- **How it showed:** In `crowds`, seed 4703, a zone came back with old disks, and the first audit came after 140 s.
- **Rerun:** The same seed, load and limits, on six cores of a machine whose load was 60 to 150. Nodes that restarted also logged their audits' times. Its first three recoveries took 84, 33 and 140 s, the last being that zone's. **The fourth failed:** it was seen to be clear after 234 s. The last look began at 147 s, and itself took 87 s.
  A second run, on ten cores and with the fix below, was stopped after one recovery. That took 82 s, where it had taken 84, and was not traced. So a lack of cores is not shown to be the whole cause.
- **Cause:** Waits that each have a limit add up. In the failed recovery the coordinator lost its term twice with no fault, and each new one began afresh. The last waited 17 s, read the catalog for 30 s, partly standing back, and audited for 23 s.
  In a backlog, each audit also waited 30 s for the last. In a simulation of 36 nodes, where computing takes no time, an emptied zone was whole after 2 s when idle, 26 s under endless closes, 51 s in a backlog, and 62 s under both.
- **Fix, in part:** Once an audit has ordered repairs, the next ones give way to nothing until the copies are back (`Janitor._is_mending`).
- **Second fix:** The audit that first finds a loss gave way for up to 30 s, and afresh in each term, so short terms repaired nothing. Heartbeats now say whether their term owes an audit, and a successor that inherits the debt gives way to nothing. That adds an audit to the load that ended the last term, but [load now ends far fewer](../overload.md).
- **Rerun after both:** Seed 4703 with a count of 10, on six cores of a busy machine. Its four recoveries took 59, 58, 159 and 46 s, so the zone's is still near the limit of 180. Its load was still running six minutes after the last, for a reason that wasn't traced, and it was then stopped. **So its days weren't read back, and its history wasn't judged.**
- **Further reruns:** `python -m tests.faults local --scenario crowds --seed 4703 --count 10 --out DIR` at 7da586d0. The later ones were made to look for that hang, and don't undo the first.
  - On eight cores, beside a full CI, it **failed.** Two recoveries took 21 and 62 s, and the zone with old disks wasn't seen to be clear in 180 s. The term stayed. The first audit came after about 70 s, and from 97 s on the record, which keeps only the first two unsettled days, shows no missing copy. But two new days had yet to be seen by any audit, and a move of slots and a node's 3 s of silence each made all days unaudited again. Why the audits took so long wasn't traced. The record has no wrong answer, but five days were never read back.
  - On the same cores it then **passed,** with 16 faults, and recoveries of 24, 17, 66 and 30 s. Every day was read back, and no promise was broken.
  - On six of them it **failed.** Its recoveries took 64, 60, 179 and 55 s. One Python reading of a filling day, with its bytes and services, took **492 s** and was then right. Meanwhile the harness gave that day up, since no reading had shown it the followed files' packets. The other days were read back with no wrong answer. The run was stopped in its last check, of deletion.
- **The load that went on:** Nothing was seen to hang for good. After the last recovery the load still fills and retires the day that it has begun, which took up to 280 and 70 s in the run that passed. That, or one such reading, would explain six minutes, but neither is shown for the stopped run. Where the reading spent its eight minutes wasn't traced.
- **The long reading, traced:** One more run, on eight shared cores and after the [fixes for 240 nodes](../overload.md#restarted-writers-on-240-nodes), **failed.** Its recoveries took 40, 41, 111 and 156 s, and it had no wrong answer. But one reading of a filling day's services had no answer in 180 s, and the next took 214 s. The harness gave that day up, and its files were still there at the last check, of deletion.
  The second reading waited for three passes over its day, after one had died with its driver. Each added about 200 receipts in 38 to 52 s, and other days' passes came between them. A pass gives way to uploads, rounds and closes on every node, and counts at a low priority, **even while a reader waits for it.**
  No episode of that run began with 150 open leases, as the scenario hopes for. Whether the new limit on uploads is why wasn't checked.
- **Where a pass's time went:** A run of seed 4703 logged every wait. The filling days' 17 passes took 411 s, and in 348 of those some node was giving way. The cluster stood back for 208 s, but a publication was awaited for only 69. Counting took 47 s, so its low priority was the lesser part, and stays.
  Each node may wait for 30 s, and a pass has many steps on many nodes. In a simulation whose nodes were never idle, a reader of 20 packets' bytes waited 181 s. In a backlog a wanted pass also began up to 120 s late, and it waited behind other days' passes that were themselves standing still.
- **Third fix:** While a reader has asked in the last 5 s, heartbeats say so (`Heartbeat.hurries_pass`). Its day's pass then begins at once, and every pass gives way only to an awaited publication, which has at most half of the time.
  A flag in the pass's own calls was rejected, since it would reach neither a pass that has begun nor another day's that is in the way.
- **Runs around it:** All were of seed 4703 with a count of 10, on eight cores that other work could also use, at a load of about 110 to 180. All three passed, and read every day back.

  | Code | Recoveries, in s | The three longest readings of a filling day, in s | Median upload; publication, in s | Failed requests to publish |
  | --- | --- | --- | --- | --- |
  | Before, with the log of waits | 43, 25, 123, 78 | Two with no answer in 180; 117 | 1.0; 0.5 | 3 |
  | After | 96, **177,** 119, 115 | 153, 134, 85 | 1.6; 0.7 | 4 |
  | After, again | 80, 115, **163,** 95 | 156, 127, 79 | 2.2; 1.0 | 14 |

  The recorded check's [seeds 700 and 702](../fault-runs.md#the-recorded-check-of-4db7f56d) then had no read of over 67 s. `bench.restarts` passed on 240 nodes and 16 cores, in 237 s.
  Three one-core nodes had four senders without a rest, a close every 10 s, and 30 readers of the filling day's bytes, for 120 s. Before, no reader had an answer until the uploads ended, after 146 s. Now 60 answers came meanwhile, and the median was 34 s, with 87 at worst. Both kept their term, and their closes took 2.0 s at the median. Each is one run.
- **What is left:** On 36 nodes that share eight cores, a hurried pass of a few hundred receipts still takes 25 to 50 s, and a reader needs three or four, since it must catch up with the newest snapshot. That looks like a lack of cores, but wasn't traced.
  Recoveries mostly wait for audits of days that show no missing copy, and why those are late is still untraced. Two fixes are left to try: audits that a recovery owes could stop giving way to a backlog, and passes could go unhurried while one is owed.
- **Cost:** Closes and backlogs share the coordinator with audits during a repair. That wasn't timed.
  While a reader waits, uploads, rounds and the first second of a close share the cores with a pass. The three nodes took 727 files, against 790.
  **Both runs of `crowds` with the third fix recovered more slowly than the one without,** and answered more slowly. Earlier runs varied as widely, from 17 to 234 s, so the fix is neither shown nor ruled out as the cause. It stays, since mere uploads had kept readers from any answer.
- **Test:** `tests/placement/test_repair_under_load.py`, and `test_a_pass_that_a_reader_waits_for_gives_way_only_to_a_close_and_not_for_ever` with the next in `tests/simulation/test_table_steps.py`. The run itself is an expected failure in `tests/cluster/test_starved_nodes.py`, which CI doesn't run.
