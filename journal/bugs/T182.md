# T182: a quiet tap never signs off while a copier keeps bringing the same files

- **Found by** a review of the code.
- **How it showed:** A tap had no packet of the next day, and its files were copied in again each minute, as `rsync --inplace` does without `-t`, and any rsync does after `--remove-sent`. The day was never signed off. No packet is lost.
- **Cause:** Each copy restarted the five minutes for which the folder must be quiet.
- **Fix:** A file that comes with the same name and packets for the third time in a day doesn't restart them (`client/moving_on.py`). It still holds its day until it is acknowledged.
- **Options that failed:** If no repeated file counted, a slow run could spend five minutes on old files, and the day would be signed off before the run came to its last one. A second copy may belong to the first run that began after midnight, so only the third shows that such a run has ended.
- **Cost:** One count in memory for each of today's files. A copier that leaves no pause in which all is acknowledged still holds the day, since any file that it writes may have new packets.
- **Test:** `test_a_quiet_taps_day_is_signed_off_though_its_files_are_copied_again_each_minute`, in `tests/client/test_sign_off.py`.
