# H22: the repair of a worker that nobody could call was put off again and again

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** It was given up on, and taken back within seconds.
- **Cause:** It heard no heartbeats, so it joined, and a join put a node back into service.
- **Fix:** A join only has heartbeats sent to it again. Its echo puts it back.
- **Cost:** Such a node returns half a second later.
- **Test:** `test_a_worker_that_nobody_can_call_stays_given_up_until_it_answers`, in `tests/simulation/test_one_way_links.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
