# H52: where a zone has only two nodes, `send` doesn't pass over one with a slow link

- **Found by** an independent tester of the cluster's core.
- **How it showed:** One of six nodes in three zones could receive only 500 kbit/s. A file of 86 MB was not acknowledged after a minute, and `health` said ok. With that node paused instead, it took 4 s, and so it did with a slow node among nine. At 1 Mbit/s, `send --timeout 45` gave up with "the upload has got no further", and a whole-file PUT of 20 MB had no answer after 45 s.
- **Cause:** `Spreading._overtake` (`client/spreading.py`) only moves a shard to a spare of its zone, and there is none. The stripe is placed anew, as copies, only once the node has failed twice. A slow node never fails, since it sends signs of life.
- **Fix:** None yet.
- **Test:** `tests/finds/history/h52_slow_link_without_a_spare.py`.
