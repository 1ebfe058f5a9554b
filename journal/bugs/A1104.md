# A1104: An equal file that states drops can be retracted unasked

- **Found by** a tester of retraction.
- **How it showed:** A second tap sent the same packets with closing statistics, and removed its file. A retraction of the first tap then took their only copy without `--equal-too`.
- **Cause:** A file was noted as equal only in days that gave it no receipt, and its statistics had got one.
- **Fix:** Every day of an acknowledged file is asked whether another tap has its packets' receipt.
- **Test:** `tests/build/test_equal_files.py`.
