# O406: A damaged entry of an earlier life makes an archive's day and its list of days unreadable, and `--check` passes

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A day expires, is taken back, gains a file and is archived again. One byte of the first entry is then damaged. `archive all --to ARCHIVE --check` exits 0 and mends nothing. Yet `export DAY` and `days` both fail on that archive with "fails its checksum". By the code, the day may still expire into it, and only an address that chooses the life can read it.
- **Promise:** docs/archive.md says that `--check` "reads everything back too, and replaces what is damaged or missing, while the cluster has the day".
- **Cause:** `Archive.newest` in `archive/reading.py` reads the newest entry of every life, and lets any failure through. `Archive.days` calls it for each day. `_copy` in `archive/copying.py` checks only its own life.
- **Suggested fix:** Don't need the content of an entry that another has gone on from, and let no day fail the list. Have `--check` open the day as a reader would.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o406_damaged_entry_of_an_earlier_life_hides_the_day.py`.
