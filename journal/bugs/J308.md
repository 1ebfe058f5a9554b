# J308: Three messages give a wrong cause

- **Found by** a review of the project's records.
- **How it showed:** `archive --from` said that the cluster had a day, though that had lost a tile. A version that was archived just after its publication blamed an earlier release for its missing bytes. With all holders of a page down, a question was recorded as saying that its version may have expired.
- **Cause:** The first went by the day's manifest alone. The second had one text for every version without bytes.
- **Fix:** `--from` mends such a day ([O403](O403.md)), or says that the archive lacks its version. An archive says that the version was archived without its bytes, and what brings them. The third was not real in 0.7.0: commit 1406450e had fixed it, and only its record was stale.
- **Cost:** None.
- **Test:** `test_a_day_with_a_lost_tile_is_mended_and_keeps_its_late_file` and `test_a_version_that_was_archived_before_its_bytes_says_so` in `tests/site/test_archive_damage.py`.
