# R47: `stats --window` over two days misorders a file that grew across midnight

- Found by: an independent tester of the readers' fixes.
- How it showed: A file is built or sent once before midnight, and again after it. `stats DAY..NEXT --window 200` then has windows that begin at 23:50:00, 00:00:00, 00:03:20, 23:53:20 and 23:56:40, with no note. Windows that span the joins hold the wrong packets. A folder and a cluster did so alike, in 18 random histories of 18. Each day by itself is right, and so is 0.5.0.
- Cause: `analysis/kept/order.py`, `files_of`, sorts a file's receipts by `first` alone. But `Receipt.first` belongs to one day. The second day has no earlier receipt of the file, so its `first` is 0, while the first day's second receipt has 200. It is new with R5's fix.
- Fix: A file's receipts go by day, and then by `first`. So do parts of a file that nothing links, which begin at the same time.
- Cost: None.
- Test: `test_a_file_that_grew_across_midnight_keeps_its_order` in `tests/kept/test_order.py`.
