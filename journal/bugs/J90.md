# J90: a busy node made only a few small copies a second

- **Found by** the long fault run, at seeds 302 and 303.
- **How it showed:** With two nodes or a zone given up on, blobs still lacked copies after 85 s, though only about 4,000 small ones were kept. The check names the first in order, which made it seem that the oldest day starved.
- **Cause:** A node made one copy at a time. Each takes many turns of its event loop, several threads and a round trip, and on a busy machine each of those waits. So the pace had nothing to do with `repair_bytes_per_s`. With nine nodes on three cores and a zone killed, two nodes took about 40 to 100 ms for a blob. The coordinator's node took 220 to 550 ms, and made 65 copies in 20 s. The queue is first in, first out, no order was cut off by the cap, and urgent repairs never wait for a close.
- **Fix:** A node makes up to 16 copies at once, as far as they fit into a tenth of a second at its rate. If its disk may lack room for them all, it makes one. In the same experiment, the disks were seen to be redundant 29 s after the kill, and not 50 s. That is one run of each, and both include 7 s until the nodes are given up on.
- **Cost:** Repairs and moves of small blobs take more of a busy machine while they last. The limit in bytes is unchanged.
- **Test:** `test_small_repairs_do_not_wait_for_each_others_round_trips` in `tests/placement/test_repair_pace.py`.
