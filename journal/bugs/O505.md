# O505: Nobody is told of a withdrawal by an unlisted tap that signed off after the publication

- **Found by** an independent tester of the operator's tools. Release 0.7.0 has it too.
- **How it showed:** The unlisted tap north sends a file, and the day is published, since it doesn't wait for north. North then signs off, and `tap withdraw north DAY` exits 0. Neither the cluster's readers nor the archive's get a caveat, nor do those of a cluster that takes the day back. It takes no fault.
- **Promise:** docs/caveats.md says that a reader is told if "any tap has withdrawn its sign-off".
- **Cause:** `Manifest.without_sign_offs` in `plan/manifest.py` applies only the withdrawals of taps that the manifest has in `signed_off`. North is in neither of its lists.
- **Fix:** Every tap of `Snapshot.withdrawn` is named. An entry leaves out the withdrawal of an unlisted tap that never signed, as the cluster does.
- **Cost:** If such a tap's day has expired, the archive does name it.
- **Test:** `test_a_sign_off_that_followed_the_publication_can_be_withdrawn` in `tests/site/test_expired_days.py`.
