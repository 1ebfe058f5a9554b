# K1055: refused request heads held memory until the next full collection

- **Found by** CI, which refused a commit for it twice. A tester traced it.
- **How it showed:** `test_stalled_heads_take_little_memory` in `tests/cluster/test_limits.py` saw a node grow by 89 and 107 MiB, against a limit of 80. Ordinary runs gave 37 to 55.
- **Cause:** The parser's error held the frame with the bytes just read, up to 256 KiB, and that frame held the error. Each further read added such a cycle, so the test measured when the garbage collector happened to run. With the collector off it gave 161 to 165 MiB.
- **Fix:** The connection drops the error's traceback, and parses nothing after an error. The test then gives 37 to 40 MiB, with or without the collector.
- **Test:** `test_a_refused_head_is_freed_without_the_garbage_collector` in `tests/upload/test_door.py`.
