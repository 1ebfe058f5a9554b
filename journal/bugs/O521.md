# O521: Strays that an expired day has acknowledged are left out for good

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It came with the fix of [P303](P303.md). Release 0.7.0 refused the file, so its tap kept it.
- **How it showed:** A file has 150 packets with wrong times, within four seconds of a day that has expired. It is acknowledged, and `--remove-sent` removes it. The next `archive` run brings the day back and exits 0, but those packets are never counted. Readers are told that records "may have been lost with some disks". `health` advises sending the file again and then `discard`. It takes no fault.
  In random runs, 5 and 15 strays were left out too, where an expired file had a few strays in the same seconds. A tap that always starts with the same wrong time makes such files.
- **Promise:** Each acknowledged packet counts once. docs/archive.md says that the file is kept until a run "has brought the day back to count them".
- **Cause:** `judge` in `plan/admission.py` acknowledges any number of strays, but `WaitingStrays._take_in` applies an upload's refusals afterwards, when nobody can give `--separate`. A mere lack of the other file is enough, with no sign of a copy.
- **Fix:** That fix is [undone](../waiting-strays.md). Such a file is not acknowledged, and stays on its tap.
- **Cost:** That refusal.
- **Test:** `test_an_expired_day_keeps_only_its_strays_out_and_acknowledges_none_until_it_is_back` in `tests/site/test_archive_home.py`. The tester's script now stops at that refusal.
