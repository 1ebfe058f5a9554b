# O406: A damaged entry of an earlier life makes an archive's day and its list of days unreadable, and `--check` passes

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A day expires, is taken back, gains a file and is archived again. One byte of the first entry is then damaged. `archive all --to ARCHIVE --check` exits 0 and mends nothing. Yet `export DAY` and `days` both fail on that archive with "fails its checksum". By the code, the day may still expire into it, and only an address that chooses the life can read it.
- **Promise:** docs/archive.md says that `--check` "reads everything back too, and replaces what is damaged or missing, while the cluster has the day".
- **Cause:** `Archive.newest` in `archive/reading.py` reads the newest entry of every life, and lets any failure through. `Archive.days` calls it for each day. `_copy` in `archive/copying.py` checks only its own life.
- **Fix:** A damaged entry names no origin, so it hides no life and fails no other. `--check` reads every life that stands.
- **Cost:** None.
- **Test:** `test_a_damaged_entry_of_one_life_hides_no_other_day` in `tests/site/test_archive_damage.py`.
