# R1002: `taps` had no row for a tap that had stopped

- **Found by:** a tester, on release 0.10.0.
- **How it showed:** of four stopped taps, a caveat named three and pointed to `taps`, which listed none. `--tap` refused their names.
- **Cause:** `taps` and `View.require_taps` left the manifest's `silent_taps` out.
- **Fix:** both have them.
- **Test:** `test_a_tap_s_caveat_is_told_only_to_its_readers` in `tests/analysis/test_every_caveat.py`.
