# T32: An open file that gained nothing after its day was deleted was removed, and not sent again

- Found by: an independent tester of the taps and `build`.
- How it showed: The day had 0 of 5,000 packets.
- Cause: Only an append could tell of a deletion.
- Fix: That of [T16](T16.md). A file that was sent whole while open is sent again when it closes, and a removal that had to wait needs the cluster's word again.
- Cost: Such files are sent once more.
- Test: `test_an_open_file_that_gains_nothing_after_its_day_was_deleted_is_sent_again`, in `tests/client/test_removal.py`.
