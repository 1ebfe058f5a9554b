# D1213: a file that was followed across the upgrade lost its earlier tunnelled packets from `taps`

Status: fixed.

- **Found by** an independent tester of the fix to [R1007](R1007.md), before its release.
- **How it showed:** A watcher sent 2,000 tunnelled packets of an open file, and 1,000 more after the upgrade. Once the appends were compacted, `taps` gave 1,000. No cell was wrong.
- **Cause:** A compaction's receipt summed its members' hours, and the old ones had no such counts.
- **Fix:** It takes them from the compacted segment's own count.
- **Test:** `test_a_run_has_the_tunnelled_packets_of_appends_that_an_earlier_release_kept_only_by_piece` in `tests/records/test_compaction.py`.
