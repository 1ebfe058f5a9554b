# O1006: the advice of `archive --from` hid the day that it was to bring back

- **Found by:** a tester of 0.10.0.
- **Showed:** The operator published and deleted a stray life, as advised. Cron's next run set the whole day aside, even over a `--choose`.
- **Cause:** That `publish` vouched for the stray life, and the verdict outlived it.
- **Fix:** `publish` vouches for nothing. The advice is `delete --wrong`, which sets only the stray life aside.
- **Test:** `test_the_advice_of_a_refused_take_back_ends_with_the_whole_day` in `tests/site/test_deleting.py` follows the message, with a run after each step. The copy of the find's script passes `--unarchived` to its first deletion, and reads the options in the advice.
