# H24: a sign-off or `publish` that a deletion has outdated is repeated on the day's next life

Status: open. Rank 2, wrong answer.

- **Found by** an independent tester of the fixes to requests and nodes.
- **Promise:** A call takes effect only on the life of the day that it meant. An incomplete matrix is never published as complete.
- **How it shows:** East's `send --done` has its file acknowledged, and its link is down for some seconds during the sign-off. Meanwhile the day is published, deleted, and sent anew by west. The link heals, and `send` exits 0. The new day publishes itself as signed off by both taps, with no packet of east's, and readers get no note. In the same way a `publish` publishes the half-sent day that replaced its own, and exits 0. That is [H12](H12.md) with a caller that is still there.
- **Cause:** The coordinator rightly answers 412. But `Cluster.call` takes every 412 alike: it fetches a new stamp and repeats the call. So does `Follower.ask` for a call without a stamp. No call names the life that it means.
- **Suggested fix:** Keep the first stamp's commit in every repeat, as its id is kept, and refuse for good a call about a day that was deleted since. `send --done` should go by the time of its first acknowledgement, and then send its files again or exit 1.
- **Script:** `tests/finds/history/h24_sign_off_meets_next_life.py`.
