# B1106: a day without packets ended every archive run

- **Found by:** a tester of the operator's tools, before 0.11.0.
- **Showed:** A day whose only file was retracted fell due for thinning. Each run then ended in a traceback, and copied no later day.
- **Cause:** Thinning took the whole day's period for granted, and only the product's own errors were kept to their day.
- **Fix:** An empty day isn't thinned. Any error fails only its day.
- **Test:** `test_a_day_without_links_fails_no_run` and `test_a_fault_of_the_program_in_one_day_holds_up_no_other`, in `tests/site/test_policy_and_lives.py`.
