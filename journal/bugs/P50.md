# P50: an `editcap` copy of another length counts a capture's untimed packets again, in 1970

- **Found by** an independent tester of the fixes to taps and captures. It is a variant of [P6](P6.md).
- **How it showed:** A pcapng had 1,000 packets, and every tenth had no time. After it, a copy of its first 500 added 50 packets to 1970-01-01. A copy of all of it adds none. docs/captures.md says that both count once.
- **Cause:** `editcap` dates such packets 1970, and each day judges by its own ledger, where 1970 has no relative. `_is_counted` in `plan/admission.py` looks across days only for a whole copy.
- **Fix:** The two forms [never share packets](../rewritten-copies.md#copies-that-date-packets-1970). The later one adds nothing if the earlier has all of it, and is refused otherwise, with the command that cuts off what has been counted.
- **Cost:** Such a copy has a piece counted again, to see whether the shared part has untimed packets.
- **Test:** `test_a_copy_of_a_beginning_adds_no_untimed_packet_again` and `test_a_form_that_goes_on_from_another_adds_no_untimed_packet_again`, in `tests/build/test_copies.py`.
