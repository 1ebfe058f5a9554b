# H18: uploads hung for three minutes on a worker that couldn't call

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** Files of 6 MB took 182 s, and `health` said ok.
- **Cause:** Heartbeats test only calls to a node, and that node went on sending signs of life.
- **Fix:** A node whose call fails [pings others](../one-way-links.md#a-worker). If none answers for 10 s, it says so, is down, and cuts its slow replies. `health` has the kind `mute-node`.
- **Cost:** The first uploads that meet such a node still wait about 15 s. It isn't noticed until it has a call to make.
- **Test:** `test_a_worker_that_cannot_call_is_down_and_named_until_it_can`, in `tests/simulation/test_one_way_links.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
