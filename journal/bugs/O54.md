# O54: on the disks of 0.4.0, a restore counted a grown file twice

- **Found by** an independent tester of restores and upgrades, who suspected it from the code. It was then shown by its test, and not on separate processes.
- **How it showed:** A file's short form had expired, and it was sent again after it had grown. No archive or backup had the new receipt. After the restore the day published 2,000 packets for 1,400. If 0.4.0 had published it, the matrix was right but the receipts added up to 2,200.
- **Cause:** An upload's note doesn't say which packets it skipped. They were worked out again only if all the day's captures were kept.
- **Fix:** A receipt that only a note knows of is compared with its tap's earlier files by the rule of 0.4.0, and counted with that skip (`_with_skip`).
- **Cost:** Such a capture is read once more for each earlier form.
- **Test:** `test_a_grown_file_that_only_its_note_knows_of_counts_once_beside_expired_captures` in `tests/releases/test_lost_catalogs.py`, on disks that 0.4.0 wrote.
