# V1008: The recorder stays deaf after a full disk

- **Found by** a reviewer of the code.
- **How it showed:** 0 of 500 packets were recorded once there was room again.
- **Cause:** tcpdump ignores a failed write, and libpcap writes no more to that file.
- **Fix:** The recorder stays tcpdump's parent, and starts it again once it has taken packets that no file has gained. See [full-spool.md](../full-spool.md). The tester's script sends in the very moment that room is back, and still misses the packets of tcpdump's start: about a tenth of a second. A copy that waits half a second first is right.
- **Cost:** A Python process stays beside tcpdump.
- **Test:** `test_a_failed_write_that_no_full_disk_shows_costs_no_whole_rotation` in `tests/ops/test_recorder.py`.
