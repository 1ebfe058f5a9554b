# P129: a packet that 0.4.0 dated before midnight counts in both days after the upgrade

Status: fixed.

- **Found by** an independent tester of captures. It is a variant of [P13](P13.md) and [P140](P140.md).
- **How it showed:** The 121st packet of a plain pcap had the second 23:59:59 and 1,000,000 microseconds. With 999,999, all that follows was exact.
  - 0.4.0 took 200 packets, and published 121 and 79. After the upgrade alone, the days had 121 and 80. Rebuilding the first day gave 120, unless 0.4.0 had also taken the file at 121 packets.
  - 0.4.0 took the file at 121 packets, and this release took it at 300. The days had 121 and 180, also after a rebuild of both.
- **Cause:** `_strays` in `work/migrating.py` looks only for days without a receipt. If both days have one, the first keeps its published matrix while the second gets today's count. In the other case the second day has no receipt to compare the grown file with, and `_is_counted` in `plan/admission.py` covers only a file that has no new packets.
- **The fix in 0.6.0:** A capture that crosses midnight keeps its old counts in each day that today's parser would give another number of its packets (`_may_cross_otherwise`, and [O180](O180.md)), so no packet moves. A re-send doesn't replace its leaves, and a round adds them with their old skip if the packets before it are all in other days. A grown file that would add more than its new packets is refused, with the cut that leaves those (`_require_only_new`).
- **Cost:** Readers of kept captures leave such a file out, and the migration doesn't mend other miscounts in its days. The grown file needs that cut, if 0.4.0 had taken it only up to the packet in question.
- **Variants:** Deletions are in [P160](P160.md), [P161](P161.md) and [O171](O171.md), and packets out of order in [P162](P162.md) and [O172](O172.md).
- **What that left:** If the file had expired before the upgrade, the migration can't mark it. Deleting one of its two days and sending it again then has that packet in both days, or in neither. Refusing every expired file that crosses midnight would stop ordinary days from being filled again. Comparing the remaining day's old receipts with today's counts isn't enough: if 0.4.0 took the file at several lengths, the packet may be in a receipt that the deletion took away.
- **Fix:** An upload with a packet at exactly midnight can't fill one side of it while the other keeps a receipt of that packet by an old counting rule, unless that is of the very file and has today's sum ([shared-packets](../shared-packets.md#midnight)).
- **Test:** `tests/releases/test_misdated.py`, on clusters that 0.4.0 wrote.
