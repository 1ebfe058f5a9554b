# O510: A day that 0.6.0 published still loses its caveat once the missing tap is retired

- **Found by** an independent tester of the operator's tools. It is [O404](O404.md) for days from before release 0.7.0.
- **How it showed:** Release 0.6.0 published a day without a listed tap's sign-off. After the upgrade, that tap is retired, and `rebuild` makes another version. Neither the cluster's readers nor the archive's are told of the tap any more. By the code, a late file does the same. It takes no fault.
- **Promise:** docs/caveats.md says that a tap that a day was first published without "is named in its later versions too, even if it is retired".
- **Cause:** `Day.expected_taps` in `plan/day.py` takes those taps from `first_close`, which releases before 0.7.0 didn't store.
- **Fix:** A round of such a day first makes the last manifest's unsigned taps the day's own.
- **Cost:** It reads that manifest once more. A tap that was listed only for a later version of such a day stays named too.
- **Test:** `test_so_it_is_if_an_earlier_release_noted_nothing_of_the_close` in `tests/calls/test_expected_taps.py`.
