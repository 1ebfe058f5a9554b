# P72: after one of an original's two days is deleted, a copy's untimed packets are in no day

- **Found by** an independent tester of the clients and connectors. It came with the fix of [P50](P50.md).
- **How it showed:** A pcapng of 1,000 packets crossed midnight, with 50 untimed ones before it. The first day was deleted. A copy of the first 800 by `editcap` was acknowledged, and all days together had 950.
- **Cause:** `_has_only_untimed` in `plan/admission.py` takes one day's receipt as proof that the original has added its packets in all its days. So 1970 takes nothing, and the deleted day gets only the timed packets.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p72_copy_after_deletion_loses_untimed_packets.py`.
