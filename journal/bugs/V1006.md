# V1006: absurd drop counts wedged a day for good

Status: fixed.

- **Found by** a review of 0.10.0.
- **How it showed:** 520 small files stated drops near 2^48 each. Every round ended with an OverflowError, and the day could not be deleted.
- **Cause:** Their sum did not fit in a manifest. And `delete --give-up` knew only of lost data as a reason.
- **Fix:** Sums of drops stop at 2^53. A day whose rounds fail three times with an unforeseen error, or don't add up, is an alarm in `health`, and can be given up. An error in scheduling one day's rounds, table or compactions stays in that day (`day_faults.py`), where it used to end each term. No input is known for that. [N1206](N1206.md) has the other remarks, and records that can't be decoded.
- **Test:** `test_drops_that_add_up_to_over_64_bits_stop_no_publication` in `tests/analysis/test_drops.py`, and `test_a_day_that_keeps_failing_is_named_and_can_be_given_up_while_others_go_on` in `tests/simulation/test_contained_faults.py`.
