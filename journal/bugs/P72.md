# P72: after one of an original's two days is deleted, a copy's untimed packets are in no day

- **Found by** an independent tester of the clients and connectors. It came with the fix of [P50](P50.md).
- **How it showed:** A pcapng of 1,000 packets crossed midnight, with 50 untimed ones before it. The first day was deleted. A copy of the first 800 by `editcap` was acknowledged, and all days together had 950.
- **Cause:** `_has_only_untimed` in `plan/admission.py` takes one day's receipt as proof that the original has added its packets in all its days. So 1970 takes nothing, and the deleted day gets only the timed packets.
- **Fix:** Each of the copy's days must have the original. Otherwise the copy is refused, since it doesn't say which day its untimed packets were in, and the original fills the deleted day exactly. A whole copy, which added the other day's untimed packets again, is refused too.
- **Cost:** The original is needed.
- **Test:** `test_a_copy_with_untimed_packets_is_refused_once_one_of_its_originals_days_is_deleted`, in `tests/client/test_rewritten_copies.py`.
