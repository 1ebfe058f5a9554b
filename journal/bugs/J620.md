# J620: A killed node leaves a copy of etcd's folder behind

- **Found by** a developer, by reading. It came with the fix of [J313](J313.md), and no release has it.
- **How it showed:** A control node that was killed while it looked into a copy of its etcd folder kept `etcd.copy` for good, unless a later start had to look again.
- **Cause:** Only the inspection itself removed the copy.
- **Fix:** Each start of etcd removes it.
- **Cost:** None.
- **Test:** `test_a_start_removes_the_copy_that_a_killed_inspection_left` in `tests/ops/test_etcd_member.py`.
