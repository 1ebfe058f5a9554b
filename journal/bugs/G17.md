# G17: a `PUT` with `Content-Range` was acknowledged as a whole file

- **Found by** three independent testers, each as a suspicion.
- **How it showed:** The first 5,000 bytes of a file got status 200, as a capture that was cut short. So a tool that sends in parts, or resumes, was told that the file was safe.
- **Cause:** The header was ignored.
- **Fix:** A request with that header gets status 400, unless its range is the whole body, as with `curl -C - -T`.
- **Cost:** None.
- **Test:** `test_a_part_of_a_file_is_not_acknowledged`, in `tests/cluster/test_limits.py`.
