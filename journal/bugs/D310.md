# D310: A longer copy that takes a compressed file's name during its upload is noted as sent

- **Found by** a review of the code.
- **How it showed:** In a test, the longer copy then went unsent, and the day was signed off.
- **Cause:** `length_of` measured whatever had the name after the upload.
- **Fix:** It gives a length only if the file that it has read still has the stamp that was sent.
- **Cost:** None.
- **Test:** `test_a_longer_copy_that_takes_a_compressed_files_name_during_its_upload_is_still_owed` in `tests/client/test_changing_files.py`.
