# V15: An open page keeps a folder's old figures as current if it is built again with as many packets

- Found by: an independent tester of the readers' fixes.
- How it showed: A folder is removed and built again between two of the page's looks, from captures with as many packets and other addresses, as after their anonymisation. The page keeps the old figures under `version 1`, with no notice. With one packet more, it is drawn again.
- Cause: `console/days.py`, `days`, knows a folder's day only by its version and its number of packets.
- Fix: A folder's day has the time of its first capture as its `life`. A later `build` into the same folder keeps that, so its new version still counts as a newer one.
- Cost: Each look reads the folder's days once more.
- Test: `test_a_folder_that_is_built_again_with_as_many_packets_is_another_day` in `tests/console/test_standing.py`, in Chromium.
