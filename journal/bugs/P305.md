# P305: One stray time invents a second writer

- **Found by** an independent tester of captures.
- **How it showed:** A whole day was read with 19 hours of gaps.
- **Cause:** A file with one packet five hours off seemed open beside the others.
- **Fix:** Coverage goes by a receipt's hours without [stray times](../stray-times.md).
- **Cost:** A quiet writer's last few packets, two hours or more after its others, no longer extend its file.
- **Test:** `test_a_stray_invents_no_writer` in `tests/client/test_stray_times.py`.
