# P129: a packet that 0.4.0 dated before midnight counts in both days after the upgrade

- **Found by** an independent tester of captures. It is a variant of [P13](P13.md) and [P140](P140.md).
- **How it showed:** The 121st packet of a plain pcap had the second 23:59:59 and 1,000,000 microseconds. With 999,999, all that follows was exact.
  - 0.4.0 took 200 packets, and published 121 and 79. After the upgrade alone, the days had 121 and 80. Rebuilding the first day gave 120, unless 0.4.0 had also taken the file at 121 packets.
  - 0.4.0 took the file at 121 packets, and this release took it at 300. The days had 121 and 180, also after a rebuild of both.
- **Cause:** `_strays` in `work/migrating.py` looks only for days without a receipt. If both days have one, the first keeps its published matrix while the second gets today's count. In the other case the second day has no receipt to compare the grown file with, and `_is_counted` in `plan/admission.py` covers only a file that has no new packets.
- **Fix:** None yet.
- **Test:** None yet. It was shown with release 0.4.0's own program, which the scripts in `tests/finds/` can't use.
