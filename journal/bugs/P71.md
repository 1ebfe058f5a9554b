# P71: after a short `editcap` copy and its whole original, a longer copy adds untimed packets again

- **Found by** an independent tester of the clients and connectors. It is a variant of [P50](P50.md), with the original sent whole.
- **How it showed:** Every tenth of 1,000 packets had no time. A copy of the first 200, the original, and a copy of the first 800 gave 1,060.
- **Cause:** `_has_only_untimed` in `plan/admission.py` needs originals that have added everything from packet 0. This one added from 200, since the short copy had the rest. So 1970 takes all that its own ledger lacks.
- **Fix:** It starts from what 1970 lacks. An original stands for its whole beginning, except what a copy has added. That also mends the case in which 0.5.0 had taken the original's beginning.
- **Cost:** None.
- **Test:** `test_a_copy_between_an_earlier_copy_and_their_original_adds_no_untimed_packet_again`, in `tests/build/test_copies.py`. The tester's script passed unchanged.
