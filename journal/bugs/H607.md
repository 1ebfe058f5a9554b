# H607: One stray time in the next day hides a gap before midnight

- **Found by** an independent tester of the core. Release 0.7.0 has it too.
- **How it showed:** A tap's files ended at 23:05, and the last had one packet dated at noon of the next day. Readers were told of no gap. With that packet dated a day later still, they were told of the missing 55 minutes.
- **Promise:** Strays neither make nor hide a gap, unless they are in a file's own hours or the hour next to them (docs/captures.md).
- **Cause:** A receipt knows only the names of its file's other days. So `stray_hours` in `plan/strays.py` joins any packet of the next day to a run that has hour 23, and `Coverage.adding` stretches the file to midnight. By reading, the same holds for hour 0 and the day before.
- **Suggested fix:** Decide from the whole segment which midnights it crosses, and keep that in each receipt.
- **Test:** `tests/finds/core/h607_a_stray_in_the_next_day_hides_a_gap.py`.
