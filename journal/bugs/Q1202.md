# Q1202: A close waited minutes for a background round that it had inherited

- **Found by** reading the code. Its longer wait was a known issue. It was shown on simulated nodes, and not on real processes.
- **How it showed:** With one stalled worker and tasks of 2 s, the publication took 27 s. With a holder that sent heartbeats but answered no worker, it took 178 s.
- **Cause:** A lead fixed its patience when its round began. A background round gives a tile's owner five times as long, and a busy holder up to 180 s, and kept that when a close came to wait for it.
- **Fix:** A lead is patient only while the heartbeat tells of no close. The two cases take 2.2 and 18 s. The second is the wait of any long round that is awaited.
- **Cost:** The heartbeat names no day, so other days' background rounds lose their patience for that time too.
- **Test:** `tests/rounds/test_inherited_rounds.py`.
