# C31: on full disks, each stray day stops the uploads for another 10 s

Status: open. Rank 2, hang.

- **Found by** an independent tester of the fixes to storage.
- **Promise:** Stray days never delay a real one, and a full cluster can make room (docs/architecture.md).
- **How it shows:** One file of 5 kB had a packet in each of 100 days of 1970, and those days published themselves. When the disks filled, five of them lost their captures in a minute, which freed nothing, and `send` gave up. The real day that would make room comes after all of them: 20 minutes here, and over an hour for a file of 400 days, in which no tap's file is taken. `health` gives no reason. With the same packets in one day, the next file is taken within half a minute.
- **Cause:** `Janitor._make_room` expires one day, the oldest by its name, and `_expire` then starts the wait of `CROWDED_S` again, however little that day held. Each stray day is also credited with the whole file in `capture_bytes`, though none frees it by itself.
- **Suggested fix:** In one step, expire the oldest days up to the first with which `would_make_room` holds, and count a capture only once all the days that keep it are among them.
- **Script:** `tests/finds/core/c31_stray_days_put_off_making_room.py`.
