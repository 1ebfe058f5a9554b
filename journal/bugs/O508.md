# O508: A recent day that has lost tiles and captures isn't mended, so its late file must be given up

- **Found by** an independent tester of the operator's tools. It is [O403](O403.md) for a day whose captures are still kept, as the last week's are by default. Release 0.7.0 couldn't mend a day at all.
- **How it showed:** An archived day loses a tile together with a capture, as it can when three machines are lost. A late file is then acknowledged, and its tap removes it. `archive DAY --from` exits 0 with "The cluster had 1 day already", and mends nothing. `publish`, `salvage`, `delete` and `delete --captures` all fail. Only `delete --give-up` is allowed, which drops the sound late file. If the first capture has expired instead, the same steps end in a whole day. When three of six machines were lost and drained, with `data_stripes=1`, three of six archived days were left damaged in this way.
- **Promise:** An acknowledged capture is kept until it is published. docs/archive.md says that `--from` mends a day that has lost tiles, "as long as each blob is left in the cluster or in the archive".
- **Cause:** `Redundancy.usage` in `control/audit/findings.py` sets `needs_archive` only if `Day.can_be_remade` is false. That goes by the record, so a capture that is lost counts as kept. `take_days_back` mends only such days, and `health` names the archive only for them.
- **Fix:** A published day needs its archive also if a capture or its receipts are lost with the tiles. `health` names both remedies.
- **Cost:** None.
- **Test:** `test_a_day_that_has_lost_tiles_together_with_a_kept_capture_is_mended` in `tests/site/test_archive_damage.py`.
