# O403: After a late file, a day with lost tiles can be taken back only by deleting that acknowledged capture

- **Found by** an independent tester of the operator's tools.
- **How it showed:** An archived day loses tiles after its captures have expired. A late file is then acknowledged, and its tap removes it. `health` advises `delete` and `archive --from`. The first is refused because of the unpublished capture. The second exits 0 with "The cluster had 1 day already", and mends nothing. `publish` and `salvage` fail. Only `delete --give-up` works, and the day then comes back with 3,000 of its 3,500 packets, though no disk had lost the other 500.
- **Promise:** An acknowledged capture is kept until it is published. docs/recovery.md gives `delete DAY` and a take-back as the remedy for tiles whose captures have expired.
- **Cause:** `Archiving.take_back` in `control/calls/archiving.py` takes only an empty day, and `take_days_back` in `archive/taking_back.py` calls a day present by its manifest alone. Uploads go on being acknowledged for a day that can get no new version.
- **Suggested fix:** Let `--from` put the archive's blobs back under a version that has lost them, and keep the later receipts. Refusing uploads would not cover a file that comes before the loss is known.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o403_late_file_blocks_the_take_back_of_lost_tiles.py`.
