# O510: A day that 0.6.0 published still loses its caveat once the missing tap is retired

- **Found by** an independent tester of the operator's tools. It is [O404](O404.md) for days from before release 0.7.0.
- **How it showed:** Release 0.6.0 published a day without a listed tap's sign-off. After the upgrade, that tap is retired, and `rebuild` makes another version. Neither the cluster's readers nor the archive's are told of the tap any more. By the code, a late file does the same. It takes no fault.
- **Promise:** docs/caveats.md says that a tap that a day was first published without "is named in its later versions too, even if it is retired".
- **Cause:** `Day.expected_taps` in `plan/day.py` takes those taps from `first_close`, which releases before 0.7.0 didn't store.
- **Suggested fix:** For a published day without `first_close`, have the round carry over the `unsigned_taps` of the manifest before.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o510_an_upgraded_day_forgets_its_retired_tap.py`.
