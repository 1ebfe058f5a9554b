# T1011: A refused token never ends a far watcher

- **Found by** an independent tester.
- **How it showed:** It ran on after 17 refusals.
- **Cause:** Any step without a refusal began the 30 seconds anew.
- **Fix:** Only an answer to an upload or a sign-off does.
- **Test:** `test_a_token_that_stays_refused_ends_the_watcher_though_some_steps_hear_nothing` in `tests/client/test_lasting_holds.py`.
