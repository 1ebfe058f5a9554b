# P443: A restore counts an overlap with an expired file twice, silently

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** A file was published and its capture deleted. The catalog and two of seven disks went back, and took an overlapping file. The restore succeeded, and the day had 24,000 of 20,000 packets, with no caveat about it. It is the same if the old catalog let its file expire. Release 0.7.0 has it too.
- **Promise:** docs/recovery.md says that the restore fails, and names a capture that can't be compared.
- **Cause:** For a `restored` offer, `collate` in `work/collating.py` takes a failed reading to mean that nothing is common, even if the samples share packets.
- **Suggested fix:** Raise when the samples show common packets, so that only `--without` goes on, and marks the day.
- **Fix:** None yet.
- **Test:** `tests/finds/core/p443_a_restore_counts_an_overlap_with_an_expired_file_twice.py`.
