# H52: where a zone has only two nodes, `send` doesn't pass over one with a slow link

- **Found by** an independent tester of the cluster's core.
- **How it showed:** One of six nodes in three zones could receive only 500 kbit/s. A file of 86 MB was not acknowledged after a minute, and `health` said ok. With that node paused instead, it took 4 s, and so it did with a slow node among nine. At 1 Mbit/s, `send --timeout 45` gave up with "the upload has got no further", and a whole-file PUT of 20 MB had no answer after 45 s.
- **Cause:** `Spreading._overtake` (`client/spreading.py`) only moves a shard to a spare of its zone, and there is none. The stripe is placed anew, as copies, only once the node has failed twice. A slow node never fails, since it sends signs of life.
- **Fix:** A node whose shard stays late for 5 s, with no spare to take it, counts as failed. That happens once for each node and upload, since a cluster of three can't do without it and would otherwise start again for ever.
- **Cost:** Its stripes are sent again as copies, which take twice the room. The tester's script passes, in 10 s.
- **Test:** `test_an_upload_does_without_a_slow_link_unless_it_needs_that_node`, in `tests/simulation/test_slow_machines.py`.
