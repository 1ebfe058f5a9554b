# D317: `build` deletes a pipe's leaves of bytes while another file is away

- **Found by** a review of the code.
- **How it showed:** A file was built with `--packets-only`, and was away while a pipe was added. When it was back, the day could get no bytes, since the pipe's leaves had been swept.
- **Cause:** The sweep took any `lacks` as final.
- **Fix:** In a folder, `lacks` only tells readers why the last try failed, and every `build` of the day tries again. So the leaves stay until the day has its bytes, unless an earlier release received a capture.
- **Cost:** A folder keeps those leaves while a file is gone for good.
- **Test:** `tests/measures/test_absent_files.py`.
