# V1001: A flood stops a tap for good, and nobody says why

- **Found by** a reviewer of the code.
- **How it showed:** 0 of 100 later packets counted, and neither program named the cause.
- **Cause:** That of [U1001](U1001.md).
- **Fix:** That of U1001. The recorder, the watcher and `health` now name a full disk.
- **Test:** Those of U1001.
