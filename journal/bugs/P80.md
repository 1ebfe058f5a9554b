# P80: an `editcap` copy added untimed packets again if its original hadn't added the file's beginning itself

- **Found by** a developer, while reading the fix of [P50](P50.md).
- **How it showed:** A pcapng had 300 packets, and every tenth had no time. A copy of its first 200, the original, and a copy of its first 250 gave 305 packets. A copy also added too many if 0.5.0 had taken the original's beginning.
- **Cause:** `_has_only_untimed` in `plan/admission.py` wanted receipts with a second identity to have added everything from the first packet on.
- **Fix:** It starts from what 1970-01-01 lacks. An original stands for its whole beginning, except what a copy has added.
- **Cost:** None.
- **Test:** `test_a_copy_between_an_earlier_copy_and_their_original_adds_no_untimed_packet_again`, in `tests/build/test_copies.py`, and the random histories of `tests/client/test_rewritten_copies.py`.
