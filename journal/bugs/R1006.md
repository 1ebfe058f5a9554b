# R1006: deleting the day before hid a stopped tap

- **Found by:** a tester of the readers of 0.10.0.
- **Showed:** After that deletion, a late file or a `rebuild` made a version that was called complete.
- **Cause:** That of [O1002](O1002.md).
- **Fix:** The same.
- **Test:** The same. The copy of the find's script deletes with `--unarchived`.
