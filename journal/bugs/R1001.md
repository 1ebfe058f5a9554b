# R1001: a stopped tap's gap was told to readers of other taps

- **Found by:** a tester, on release 0.10.0.
- **How it showed:** west had stopped, and east's day was whole. With `--tap east` every answer said that west had no file, and an empty one ended with status 3.
- **Cause:** `OfTaps.narrowed` narrowed a manifest's taps, sign-offs and overlaps, and not its stopped taps. `hunt --follow --tap` narrowed nothing before it told the caveats.
- **Fix:** both use `with_taps`, which narrows all that a manifest says of taps.
- **Test:** `test_a_tap_s_caveat_is_told_only_to_its_readers` in `tests/analysis/test_every_caveat.py`.
