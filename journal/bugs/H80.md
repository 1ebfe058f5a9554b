# H80: if the machine of etcd's leader can't send large packets, the whole cluster stops

- **Found by** an independent tester of the cluster's core.
- **How it showed:** One of three control nodes had its outgoing packets of over 1,400 bytes dropped. For as long as that lasted, which was up to 140 s, there was no coordinator, nothing was acknowledged, and `health` said to start the control nodes. On a control node whose etcd member didn't lead, the same fault stopped nothing. Under load, a control node that could send only 500 kbit/s once stopped uploads and publication for two minutes too.
- **Cause:** A variant of [H51](H51.md). etcd's heartbeats are small, so its leader stays, though its entries reach nobody and no commit ends. `_watch` (`etcd/member.py`) takes any member that has a leader for sound, and nothing moves the leadership or stops a leader that can't commit.
- **Fix:** The leader's own supervisor sends an empty change through the log every second (`until_stalled` in `etcd/upkeep.py`). If none ends within 5 s for 10 s, it stops etcd, and joins behind the next leader like any member that returns. A transfer of the leadership wouldn't do, since etcd first sends the successor the entries that can't be sent. A member that the majority needs isn't stopped, since it would only be elected again, 15 s later.
- **Cost:** One more small commit a second. The fault stops the cluster for about 15 s.
  Real members that were over their quota for 45 s never gave way, since the empty change needs no room. Nor did any with every sync delayed by 0.45 s or 1.5 s. At 3 s, where nothing is committed anyway, one gave way, and writes went on within a second of the delay's end.
- **Test:** `tests/ops/test_etcd_stalls.py`, which drops the large packets of real members. The tester's script passes.
