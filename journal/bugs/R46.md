# R46: `stats --window` shuffles a live file whose clock went to another day and back

- Found by: an independent tester of the readers' fixes.
- How it showed: A watcher sends an open file. One append has only packets of another day, as when the tap's clock is wrong for some seconds. The windows of the first day then take the parts before and after it in an arbitrary order, with no note, even once the file is closed and the day published. The same file, sent whole or as it grew, is read in order.
- Cause: `analysis/kept/order.py`, `files_of`, joins an append only to the receipt that it directly follows. That one isn't in this day's list, so a new file begins. In `in_order` the parts have the same first time and name, and their hashes decide. It is new with R5's fix, before which appends were joined by their first packet.
- Fix: An append follows its file's last segment in every day, and joins those parts into one file.
- Cost: None.
- Test: `test_appends_of_another_day_do_not_shuffle_a_file` in `tests/kept/test_order.py`.
