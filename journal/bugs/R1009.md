# R1009: `drill --by service` failed while a day filled

- **Found by** an independent tester, on release 0.10.0.
- **How it showed:** Two of three drills with `--so-far` ended with "was replaced before its bytes were counted", while `query --by-service` beside them answered.
- **Cause:** The command held on to its first snapshot, which a later one replaced before it had its services.
- **Fix:** A drill that needs the table first moves to the next snapshot that has one (`prepared` in `analysis/kept/drill.py`). The tester's script passes.
- **Test:** `test_a_command_that_needs_the_table_reads_the_later_version_with_one` in `tests/analysis/test_one_version.py`. Five of its drills fail without that move.
