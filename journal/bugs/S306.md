# S306: fifteen analysts' `--tap` questions stop a small cluster

- **Found by** an independent tester of overload and security.
- **How it showed:** 30 analysts each asked `top` of a week of one tap, on three one-core nodes. No upload was taken for 174 s, the coordinator lost its term, and every question failed.
- **Cause:** A command sent a job for each hour of each day at once, and each had a thread on its node, which polled. About a thousand threads starved the event loop.
- **Fix:** A reader's request waits for a place before it gets a thread (`server/waiting_room.py`). The parts of a job that has a place never wait there, nor does `Forget`. A question also has at most eight requests under way, since its parts reach a node from every root of a large cluster.
  One fixed number of places was rejected, since a narrow question would wait behind others' long jobs. So each question may have one place beyond the shared ones, and a reader's wide sweeps count as a question of their own. Refusing and repeating was rejected, since readers take a refusal for lost scratch, and add it all up again.
- **Cost:** A `--tap` question adds up eight hours at a time, and not all at once. That was not timed on a large cluster.
- **Rerun:** With the tester's script all 30 were answered within 45 s, no upload waited over 2 s, the term stayed, and no node had over 131 threads.
- **Test:** `tests/kept/test_crowds.py`, and on real nodes `tests/cluster/test_starved.py`.
