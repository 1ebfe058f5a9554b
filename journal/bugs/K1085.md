# K1085: an archive of 0.9.0 lists a tap that was retired after its last day

- **Found by:** the project's own list of known issues.
- **Showed:** A site that is seeded from it waits for that tap, and names it in caveats.
- **Cause:** Those releases archived no list of taps, so the taps of the last day stand for it.
- **Fix:** None is possible: the archive is the same, byte for byte, whether or not the tap was retired. To list none would call days whole that lack a tap. `--from` names the taps that it lists, and one run of a later release gives the archive its list.
- **Test:** `tests/site/test_archived_taps.py` has both cases.
