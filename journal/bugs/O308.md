# O308: An archive hides the life that a rolled-back site took back

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Readers got another life's 30,000 packets instead of 90,000, with no caveat.
- **Cause:** A life was hidden by any entry that was taken from it, even its own.
- **Fix:** `Archive.standing` lets only another life hide one.
- **Cost:** None.
- **Test:** `test_a_life_that_took_itself_back_still_stands` in `tests/site/test_expired_days.py`.
