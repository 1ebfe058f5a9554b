# C1007: `build` takes an unreadable source for one that has gone

- **Found by** a tester of release 0.10.0.
- **How it showed:** A counted file's folder couldn't be read during one `build` of its slice. The slice counted again for good, with no message.
- **Cause:** Every error of the system became `NotFound`, and a second try noted the source as gone.
- **Fix:** Only a file that is absent or has changed has gone. Any other error refuses the new file, and names the source.
- **Test:** `test_a_source_that_cannot_be_read_just_now_has_not_gone` in `tests/client/test_whole_files.py`.
