# R5: `stats --window` took a tap's files in the wrong order

- Found by: an independent tester of the readers and exports.
- How it showed: Files that began in one second went by name, one early packet moved its file, and `--hour` moved a file that had grown.
- Cause: Files were sorted by the least whole second of their selected receipts, and were told apart by their first packet.
- Fix: Receipts are joined into files by what each continues, and a job reads the microsecond of each file's first packet, from an earlier day if need be. If that beginning has expired, the least second of the first receipt stands in.
- Cost: If a tap has several files, `--window` lists the day's receipts in the reader and opens each file's first piece once more.
- Test: `tests/kept/test_order.py`.
