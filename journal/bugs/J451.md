# J451: A drain never ends while a pipe is being sent

- **Found by** a developer, who looked into a tester's drain that hadn't ended after 120 s.
- **How it showed:** With `send -` reading a pipe that stayed open, the drain of one worker of seven hadn't ended after 150 s. It took 7 s with a live watcher, and 33 s with a pipe's sender that was killed or paused. A dead sender that could resume, or a killed `archive --from`, has a lease of 120 s. Either may be what the tester met.
- **Cause:** A node stays in its groups until every older upload has ended, and a pipe's sender renews its lease for ever.
- **Fix:** If a drain still waits three minutes after its copies have moved, the leases of the older files are ended, once. Their senders start afresh under a new id, as after an outage. A file that a node is at work on is still spared, as is a day that is being taken back.
- **Cost:** Such a file is sent again from its beginning, once for each drain.
- **Test:** `tests/placement/test_drain_ends.py`. On real nodes the drain then took 191 s, and the pipe's cells were right once the node was off.
