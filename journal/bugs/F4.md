# F4: connections without a token could allocate most of a core's memory

- **Found by** a tester, who measured what was left after [K1055](K1055.md).
- **How it showed:** 3,000 stalled connections allocated 743 MiB of a core's 1,024, beside the 664 that requests may take.
- **Cause:** A process kept 2,048 of them, and each had its TLS state at once. That is 360 KiB, of which 256 are uvloop's buffer. One could also queue 32 requests for a path that needs no token, which was reasoned and not seen.
- **Fix:** Only 512 have TLS state, and the others wait in order as bare sockets ([limits](../limits.md#turns-at-tls)). A connection without a token is closed after its first reply.
- **Tests:** `test_stalled_strangers_take_turns_at_tls_and_others_get_through` and the two after it in `tests/upload/test_door.py`.
