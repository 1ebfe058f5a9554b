# D301: One short object in a bucket stops all archiving

- **Found by** a review of the code.
- **How it showed:** Each run exited 1 with "The requested range is not satisfiable", and copied no later day.
- **Cause:** S3 answers 416 where a file gives a short read, and all but 404 counted as a failure of the whole archive.
- **Fix:** A short object is damage, and is mended.
- **Cost:** None.
- **Test:** `test_an_emptied_object_is_mended_and_holds_up_no_other_day` in `tests/site/test_bucket_faults.py`.
