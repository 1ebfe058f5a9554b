# T60: A small compressed file that stayed open was never sent

- Found by: a developer, while fixing the taps' other bugs. Commit 1d8142f has the fix, and no record says how it was noticed.
- How it showed: The watcher followed the file, found no packets, and so never sent it whole.
- Cause: The parser waits for more bytes before it judges a short file, and an open file's refusal at its end was taken for a half-written record.
- Fix: `Chain.cut` refuses a file that begins with a compressor's magic, which leaves it to be sent whole.
- Cost: None.
- Test: `test_a_small_compressed_file_that_stays_open_is_sent_whole`, in `tests/client/test_open_files.py`. It was added later, and fails with the fix taken out.
