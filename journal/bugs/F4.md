# F4: connections without a token could allocate most of a core's memory

- **Found by** a tester, who measured what was left after [K1055](K1055.md).
- **How it showed:** 3,000 stalled connections allocated 743 MiB of a core's 1,024, beside the 664 that requests may take.
- **Cause:** A process kept 2,048 of them, and each had its TLS state at once. That is 360 KiB, of which 256 are uvloop's buffer. One could also queue 32 requests for a path that needs no token, which was reasoned and not seen.
- **Fix:** They only borrow the memory that requests don't hold, and the oldest are closed when those need it ([limits](../limits.md#memory-for-strangers)). A connection without a token is closed after its first reply. The first fix, a queue, caused [X1102](X1102.md).
- **Tests:** `test_strangers_give_their_memory_to_requests_with_a_token` and `test_a_stranger_gets_one_reply_so_that_its_requests_cannot_pile_up` in `tests/upload/test_door.py`.
