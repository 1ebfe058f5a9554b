# J470: an upload that ran out of time said that no node had answered in 0 s

- **Found by** [a backlog on 240 starved nodes](../cost-of-0.8.md).
- **How it showed:** Of 118 senders that gave up, 73 said "no node answered in 0 s" and "check that the cluster is up". It was up, and took other files meanwhile. The exit status was right, and the files stayed.
- **Cause:** A call for a lease gets only what is left of `--timeout`, and its failure is reported in place of the upload's (`Upload.lease`).
- **Fix:** If such a call had under half of its usual time, the upload says that it has got no further. The sender's other files don't share that failure.
- **Cost:** None.
- **Test:** `tests/upload/test_giving_up.py`.
