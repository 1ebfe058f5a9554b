# T61: FUSE's cached size hid a file's last packets from `send`

- Found by: a developer, on rerunning the script of [T4](T4.md).
- How it showed: `send` read a file only up to an older size.
- Cause: FUSE and network file systems answer `stat` from a cache.
- Fix: On such file systems, `statx` with `AT_STATX_FORCE_SYNC` comes before the size is read (commit 1d8142f).
- Cost: One request to the file system each time a file is asked about.
- Test: `test_a_size_that_a_file_system_has_cached_is_fetched_afresh`, in `tests/client/test_open_files.py`, with a stand-in for the cache. It was added later, and fails with the fix taken out.
