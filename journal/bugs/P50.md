# P50: an `editcap` copy of another length counts a capture's untimed packets again, in 1970

Status: open in part. `test_a_copy_that_goes_on_from_its_original_adds_no_untimed_packet_again` is expected to fail.

- **Found by** an independent tester of the fixes to taps and captures. It is a variant of [P6](P6.md).
- **How it showed:** A pcapng had 1,000 packets, and every tenth had no time. After it, a copy of its first 500 added 50 packets to 1970-01-01. A copy of all of it adds none. docs/captures.md says that both count once.
- **Cause:** `editcap` dates such packets 1970, and each day judges by its own ledger, where 1970 has no relative. `_is_counted` in `plan/admission.py` looks across days only for a whole copy.
- **Fix:** 1970-01-01 takes nothing of a copy if originals with no packets in that day have added all of it in their own days.
- **Not covered:** a copy that comes after an early part of its original, and goes on from it. That part's untimed packets still count again in 1970.
- **Why not:** Its receipt in 1970 would have to skip packets on another day's word. If the early part were then lost, the copy would stand in for it in that day without its untimed packets, and no day would have them. That trades a double count for a silent loss, so it was not built.
- **Cost:** None.
- **Test:** `test_a_copy_of_a_beginning_adds_no_untimed_packet_again`, in `tests/build/test_copies.py`.
