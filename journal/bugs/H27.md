# H27: a worker that can call all but the coordinator stays in service, and holds uploads up for a minute

Status: open. Rank 3, hang.

- **Found by** an independent tester of the fixes to requests and nodes.
- **Promise:** A node whose links work in only one direction is passed over, and `health` names it. `send` passes over slow nodes.
- **How it shows:** The coordinator loses what one worker of five nodes sends to its port. In two runs, 3 and 7 of 24 files of 6 MB then waited for over 40 s, and one that was timed took 62 s instead of 0.5 s. Every call and plain upload to that worker gets 503, and `reserve` goes on naming it. `health` says ok for as long as the fault lasts.
- **Cause:** `Follower._listeners` leaves the coordinator out, so the first ping to any other node clears the worker of being mute. `Canvassing` acts only for a majority. An `end-upload` on the worker sends signs of life while `Funnel.ask` tries for `COMMIT_PATIENCE_S`, and in a cluster of one team it tries no other way to the coordinator.
- **Suggested fix:** Have the funnel go through another node when the direct way is silent, as it does for a slow relay. Or have the echo say that calls to the coordinator fail, so that the node is passed over and named.
- **Script:** `tests/finds/history/h27_worker_cannot_call_coordinator.py`.
