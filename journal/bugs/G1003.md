# G1003: progress counted a window again each time that its file was sent with more

- **Found by** an independent tester, on release 0.10.0.
- **How it showed:** A file of four windows, which was closed between writes, had seven in `status --windows` and in the console. Packets and files were right.
- **Cause:** A window that two receipts share was given to the later one only if that was an append.
- **Fix:** The totals count it once, with the later receipt. Both still list it, as the manual says. The first fix took it from the earlier one's list, which [the fault runs caught](F24.md).
- **Test:** `test_each_window_of_a_file_that_grew_between_builds_is_reported_once` in `tests/client/test_operating.py`.
