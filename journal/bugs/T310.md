# T310: `--remove-sent` removes a half-sent file that a program has opened for writing

- **Found by** an independent tester of the taps.
- **How it showed:** A restarted watcher caught up on a closed file, and another program opened it between two appends. The file was removed with 99,488 of 160,000 packets counted, and the day was signed off.
- **Cause:** A blocked `Chain.cut` left the size of the cut before, and no sign that the file was behind. `finished` then took a digest of all of it.
- **Fix:** A cut leaves one frozen `Reading`, or none if it is blocked. Only a reading that found the file closed and reached its end finishes it. See [what a watcher believes](../what-a-watcher-believes.md).
- **Cost:** The digests in older notes are ignored. So after an upgrade, a followed file that is still on the tap is read again, and is sent again if it is compressed.
- **Test:** `test_a_file_that_is_opened_between_its_last_appends_is_not_taken_for_finished` in `tests/client/test_changing_files.py`.
