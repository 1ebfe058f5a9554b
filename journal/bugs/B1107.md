# B1107: a day that another cluster had archived too was thinned

- **Found by:** a tester of the operator's tools, before 0.11.0.
- **Showed:** The archive's readers got the thinned life, and no hours.
- **Cause:** Only lives that were taken back from it held the thinning up.
- **Fix:** So does any other life that stands.
- **Test:** `test_a_day_that_another_site_has_archived_too_keeps_its_hours`, in `tests/site/test_policy_and_lives.py`.
