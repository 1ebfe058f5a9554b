# O403: After a late file, a day with lost tiles can be taken back only by deleting that acknowledged capture

- **Found by** an independent tester of the operator's tools.
- **How it showed:** An archived day loses tiles after its captures have expired. A late file is then acknowledged, and its tap removes it. `health` advises `delete` and `archive --from`. The first is refused because of the unpublished capture. The second exits 0 with "The cluster had 1 day already", and mends nothing. `publish` and `salvage` fail. Only `delete --give-up` works, and the day then comes back with 3,000 of its 3,500 packets, though no disk had lost the other 500.
- **Promise:** An acknowledged capture is kept until it is published. docs/recovery.md gives `delete DAY` and a take-back as the remedy for tiles whose captures have expired.
- **Cause:** `Archiving.take_back` in `control/calls/archiving.py` takes only an empty day, and `take_days_back` in `archive/taking_back.py` calls a day present by its manifest alone. Uploads go on being acknowledged for a day that can get no new version.
- **Fix:** `--from` puts the archive's copy of that very version in its place, under a new number, and the day keeps its record and later receipts. An archive that has only an older version is named as such, and still needs a deletion first.
- **Cost:** The day's older versions go, and the next `archive --to` copies it anew.
- **Test:** `test_a_day_with_a_lost_tile_is_mended_and_keeps_its_late_file` in `tests/site/test_archive_damage.py`.
