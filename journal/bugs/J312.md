# J312: redundancy was not shown to return within 180 s

Status: fixed, but the rerun of its seed has no verdict.

- **Found by** a review of the project's own records.
- **How it showed:** In `crowds`, seed 4703, a zone came back with old disks, and the first audit came after 140 s.
- **Rerun:** The same seed, load and limits, on six cores of a machine whose load was 60 to 150. Nodes that restarted also logged their audits' times. Its first three recoveries took 84, 33 and 140 s, the last being that zone's. **The fourth failed:** it was seen to be clear after 234 s. The last look began at 147 s, and itself took 87 s.
  A second run, on ten cores and with the fix below, was stopped after one recovery. That took 82 s, where it had taken 84, and was not traced. So a lack of cores is not shown to be the whole cause.
- **Cause:** Waits that each have a limit add up. In the failed recovery the coordinator lost its term twice with no fault, and each new one began afresh. The last waited 17 s, read the catalog for 30 s, partly standing back, and audited for 23 s.
  In a backlog, each audit also waited 30 s for the last. In a simulation of 36 nodes, where computing takes no time, an emptied zone was whole after 2 s when idle, 26 s under endless closes, 51 s in a backlog, and 62 s under both.
- **Fix, in part:** Once an audit has ordered repairs, the next ones give way to nothing until the copies are back (`Janitor._is_mending`).
- **Second fix:** The audit that first finds a loss gave way for up to 30 s, and afresh in each term, so short terms repaired nothing. Heartbeats now say whether their term owes an audit, and a successor that inherits the debt gives way to nothing. That adds an audit to the load that ended the last term, but [load now ends far fewer](../overload.md).
- **Rerun after both:** Seed 4703 with a count of 10, on six cores of a busy machine. Its four recoveries took 59, 58, 159 and 46 s, so the zone's is still near the limit of 180. Its load was still running six minutes after the last, for a reason that wasn't traced, and it was then stopped. **So its days weren't read back, and its history wasn't judged.**
- **Cost:** Closes and backlogs share the coordinator with audits during a repair. That wasn't timed.
- **Test:** `tests/placement/test_repair_under_load.py`.
