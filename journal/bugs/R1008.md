# R1008: a reader that waited for bytes got an unpublished life of the day

- **Found by:** a tester, on release 0.10.0.
- **How it showed:** `stats DAY --bytes` was paused while it waited. The day was deleted, and its first hour sent again. The reader printed 3,600 packets for the publication's 11,989,431, with status 0 and no caveat.
- **Cause:** `Reader.next_measured` always asked for the newest snapshot, and named no life.
- **Fix:** `find-manifest` gives the day's life. The wait fails if that has changed, and a publication moves only to a publication, so it can't reach a salvage's snapshot either.
- **Elsewhere:** Every wait for a table goes through that call, also that of `hunt --follow`. Pages of receipts and goals already name their life. A retry of a job, of a lost result or of a moved capture names blobs or a file's content, and `days`, `verify` and the console's links name a version, whose number no later life has.
- **Test:** `tests/client/test_waiting_readers.py`.
