# O182: the first `build` after the upgrade from 0.5.0 drops a published packet, and so does a re-send with a rebuild

Rank 2, loss. It is [P140](P140.md) for 0.5.0, and a side effect of the fix of [P13](P13.md).

- **Found by** an independent tester of the operator's tools.
- **Promise:** A capture that 0.5.0 acknowledged "keeps the packets and hours that it had then" ([Captures](../../docs/captures.md#the-counting-rule)).
- **How it showed:** The last of a plain pcap's 121 packets has the second 23:59:59 and 1,000,000 microseconds. 0.5.0 published 121 packets. With 999,999 microseconds, both of these end with 121.
  - This release ran the same `build` again. It exited 0, and the folder had 120. A further `build` of the file put the packet in the next day.
  - In a cluster, one node lost its copies of the file, which was then sent again. After a `rebuild`, the days had 120.
- **Cause:** `judge` in `plan/admission.py` gives an equal receipt the upload's bytes and census if its own aren't whole, which in a folder holds for each reading of the same path. The new census is of rule 3, and dates the packet in the next day. That day takes nothing, since `_is_counted` saw the old census. The exception that P140 added needs `equal.old`, so it misses rule 2.
- **Fix:** A receipt of rule 2 keeps its own bytes and census if the upload has another number of packets in its day.
- **Cost:** As in P140, sending such a file again can't mend it if every copy is lost. Nor does a folder follow it to a new path.
- **Test:** `test_a_resend_replaces_lost_bytes_only_if_no_packet_changes_its_day`, in `tests/client/test_misdated_by_rule_2.py`. The tester's script passes in both its forms.
