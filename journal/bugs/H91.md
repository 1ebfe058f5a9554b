# H91: clusters on one machine can be given the same port

- **Found by** a developer, when `test_writes_go_on_while_the_leader_is_paused` found its port taken while other tests ran.
- **Cause:** `free_ports` kept its cursor in `TMPDIR`. Programs with different ones each had a cursor, so one could hand out a port that the other's node had yet to bind. The test of the demo has its own `TMPDIR`. That this caused the failure is likely, and not proven.
- **Fix:** The cursor is in `/tmp`, if that can be written. A program other than hypersum can still take a port in between.
- **Cost:** None.
- **Test:** `test_programs_with_different_temporary_folders_get_different_ports`, in `tests/ops/test_local.py`.
