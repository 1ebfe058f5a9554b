# K1041: An open file that comes back shorter is paid by itself

- **Found by** the project's own records.
- **How it showed:** A day was signed off with 12,000 of the 20,000 packets that had been seen.
- **Cause:** A file that hadn't been seen to grow was taken to end with an older capture's bytes. One with reserved room could shrink by any amount.
- **Fix:** Only zeros may go, unless the file was seen to be written over another capture. Growth in the last three seconds before a watcher's death is still not stored, like growth after it.
- **Test:** `test_an_open_file_may_come_back_without_its_zeros_but_not_without_packets` in `tests/client/test_lasting_holds.py`.
