# H66: a whole file got no answer from a node that couldn't reach one of the other two

- **Found by** an independent tester of the cluster's core.
- **How it showed:** On three nodes with one bad link, a `PUT` had no answer after 45 s. In the simulation, a small file had none after 300 s.
- **Cause:** A node gives up after twelve failures since a shard was last stored. Each try stored two of the three copies again, which reset that count.
- **Fix:** It also gives up at a failure that comes 8 s after another, unless the upload has got further between them. To store the same shard on the same node again doesn't count (`node/ingest.py`). The tap gets 503 within about 30 s.
- **Cost:** A `PUT` that meets two silent nodes in a row may get 503 where a third would have served. An upload that crawls forward around a bad link can still take a minute.
- **Test:** `tests/placement/test_bad_links.py`.
