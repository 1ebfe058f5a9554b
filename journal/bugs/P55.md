# P55: `salvage` never ends once an early copy has filled a lost append's gap, and then nor does `publish`

- **Found by** an independent tester of the fixes to taps and captures. It is a variant of [O39](O39.md).
- **How it showed:** Two files each lost the second of four appends, and the day was salvaged. A copy of one file's first three parts was sent, and the next `salvage` never ended. The other file was then sent whole, so that nothing was lost and `health` said "ok". `publish` still failed, and said that no copy of the first file's sound last append could be reached. Without the second `salvage` it succeeds.
- **Cause:** The copy has been compared with a later append, so `gather` in `work/gathering.py` leaves all the later ones out. It excuses them only if their lost parent is in `may_leave_out`, but the audit no longer names a capture whose packets lie in a sound one. The failed salvage stays in `Failure.salvage`, so each later round is one too.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/p55_second_salvage_never_ends.py`.
