# C1201: retracting a file that passes midnight can overstate its second day's possible drops

Status: open.

- **Found by** two independent testers of the fix to [B1252](B1252.md), before its release.
- **How it shows:** One file has a counter's last reading before midnight, and is retracted from its second day only. That day's readers are told of "up to 1,010" drops, where 10 is the bound. No packet is miscounted, and "up to" is still true.
- **Cause:** The second day has that reading only in the file's own receipt.
- **Why it isn't fixed as B1252 was:** A receipt that belongs to no file would stay when a wrong file is retracted from both days. Its reading could then hide real drops, which is worse. A fix must take the reading from the first day at each retraction, and was not tried.
- **Test:** `test_nor_does_that_reading_go_if_the_retracted_file_passes_midnight_and_states_it` in `tests/analysis/test_drops.py` is expected to fail.
