# P302: One stray time gets a file refused once an earlier such file has expired

- **Found by** an independent tester of captures.
- **How it showed:** A file was refused for covering the same time as an expired one from nine days before.
- **Cause:** Both spans ran from 1970, so a reading was asked for.
- **Fix:** As [P301](P301.md). A file of under 100 packets is also compared with one of the same first packet only if its days and its last time fit within that one's.
- **Cost:** None.
- **Test:** `test_files_with_strays_are_not_compared_with_earlier_ones_that_have_gone` in `tests/client/test_stray_times.py`.
