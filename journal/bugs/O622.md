# O622: New padding ends the `send` of release 0.7.0

- **Found by** an independent tester of uploads.
- **How it showed:** Three taps still ran the watcher of 0.7.0, and each had two overlapping files of 50 and 60 MB. All three exited 1 with a traceback from msgspec. A plain `send` does so too. It takes an upload whose end lasts over half a second and needs a second offer. With nodes of 1413a7aa, the same watchers had all their files acknowledged.
- **Promise:** docs/taps.md says that a watcher outlasts any outage. The changelog asks to upgrade the taps with the cluster, but a tap that comes later meets the new nodes with its backlog.
- **Cause:** Since 5cb35c0d, `respond` in `node/transport.py` pads with `STEP` for every caller. The `unwrap` of 0.7.0 strips only `PAD`. That release also expects padding twice a second, and the gaps now grow to 4 s.
- **Later:** 0.10.0 dropped the header, and supports no such senders.
- **Fix:** Only a request with the header `Hypersum-Steps` gets steps and the longer gaps. Today's senders give it, and a node passes it on to its other processes.
- **Cost:** An older sender still gets padding twice a second in a backlog, and sees no progress after its last shard.
- **Test:** `tests/upload/test_exchange.py`.
