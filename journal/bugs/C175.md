# C175: a wrong zone label costs published captures, if a machine has ever been drained or rebuilt

- **Found by** an independent tester of storage, by reading. A developer showed it in the simulation.
- **How it showed:** Seven nodes in three zones had one drained. The other six were 75% full when one was started with another zone's label. Stripes became thin, their extra copies filled the disks, and the oldest day lost its captures. A machine that was rebuilt at its old address with a wrong label did the same.
- **Cause:** `is_cut_down` (`control/crowding.py`) took thin stripes for normal if the drained nodes would have made up for what was lacking. It counted every node that had ever been drained or replaced.
- **Fix:** A drained node stops counting once the cluster has been able to code stripes without it, or when a new node takes its address or disk (`Tables.taken_away`). The catalog lists those under `state/replaced`.
- **Cost:** The journal leaves that key out. So a cluster that is restored while a label is wrong counts all its drained nodes again.
- **Test:** `tests/placement/test_cut_down.py`.
