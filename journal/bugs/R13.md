# R13: `hunt --follow` with `--tap` went silent while one tap had sent nothing

An independent tester of the clients and connectors found it. A scan on `east` was never printed while `west` was absent, and there was no note.

The follower took every `NotFound` for a day that had no packets yet. That also hid a mistyped tap and a lost manifest.

It asks whether the day has a snapshot, and reports any later error. It hunts the taps that the day has, names the others once, and writes only the present ones into its commands. It also exited at the first refusal of its token, and now gives a token that has worked the same 30 s as the watcher.

`tests/analysis/test_follow.py` shows all three.
