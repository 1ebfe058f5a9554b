# R5: `stats --window` took a tap's files in the wrong order

- Found by: an independent tester of the readers and exports.
- How it showed: Files that began in one second went by name, one early packet moved its file, and `--hour` moved a file that had grown.
- Cause: Files were sorted by the least whole second of their selected receipts, and were told apart by their first packet.
- Fix: Receipts are joined into files by what each continues, and files are merged by their packets' microseconds ([window-order](../window-order.md)).
- Test: `tests/kept/test_order.py`.
