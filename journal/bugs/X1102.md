# X1102: a sound but slow crowd was cut off

- **Found by** an independent tester of the first fix of [F4](F4.md). No release had it.
- **How it showed:** Of 1,500 clients with a valid token that called one node at once from busy cores, half to two thirds got no reply.
- **Cause:** Only 512 connections without a token had TLS state. While others waited, those were closed after 2 s, which was a guess at how slow a sound caller can be.
- **Fix:** The queue and its 2 s are gone. Such a connection is closed early only for a 2,049th, or when requests need its memory.
- **Test:** `test_a_crowd_that_is_slow_to_show_its_tokens_is_kept_while_there_is_memory` in `tests/upload/test_door.py`.
