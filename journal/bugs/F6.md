# F6: a test of version numbers raced the versions that late files make

- **Found by** a run on oversubscribed cores, in which `test_versions_numbers_sign_offs_and_tokens_come_back_without_a_backup` in `tests/ops/test_restore.py` got version 4 for 3.
- **Cause:** It sent four files to a published day. If they took over 2 s, the coordinator rightly published some of them by itself. With that wait cut to 0.02 s it failed each time, and no other of 469 tests with real nodes and versions did.
- **Fix:** It sends seven files before the first publication, and one after it.
