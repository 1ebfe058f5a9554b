# P50: an `editcap` copy of another length counts a capture's untimed packets again, in 1970

- **Found by** an independent tester of the fixes to taps and captures. It is a variant of [P6](P6.md).
- **How it showed:** A pcapng had 1,000 packets, and every tenth had no time. After it, a copy of its first 500 added 50 packets to 1970-01-01. A copy of all of it adds none. docs/captures.md says that both count once.
- **Cause:** `editcap` dates such packets 1970, and each day judges by its own ledger, where 1970 has no relative. `_is_counted` in `plan/admission.py` looks across days only for a whole copy.
- **Fix:** 1970-01-01 takes nothing of a copy if originals with no packets in that day have added all of it in their own days. If they have added only some of its untimed packets, the copy is refused, with the command that cuts those off. Its receipt in 1970 could have skipped them instead, but would then stand in for a lost original without them.
- **Cost:** Such a copy has a piece counted again, to see whether the shared part has untimed packets.
- **Test:** `test_a_copy_of_a_beginning_adds_no_untimed_packet_again` and `test_a_copy_that_goes_on_from_its_original_adds_no_untimed_packet_again`, in `tests/build/test_copies.py`.
