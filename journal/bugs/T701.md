# T701: A steady writer keeps `send -` from acting on a signal

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** `tcpdump -U -w - | timeout -k 25 5 hypersum send -` ran on a link of 50 packets a second, so only `send` got SIGTERM. It said that it was stopping, read on for 25 s, and was killed with nothing acknowledged. What it had read was left in `$TMPDIR`. At that pace it would have read for over six hours. With two packets a second, it ends after three seconds. Release 0.7.0 doesn't end either.
- **Promise:** docs/taps.md says that the first signal gives the pipe's writer three seconds to end, and that `send` then has all that it has read acknowledged.
- **Cause:** After those seconds, `Pipes.chunks` in `client/send/pipes.py` ends only when a poll finds nothing, or after 64 MiB more. But each poll still waits 100 ms, so any writer with over ten writes a second counts as ready.
- **Fix:** Once the time is up, the polls don't wait.
- **Cost:** None.
- **Test:** `test_a_steady_writer_is_not_waited_for_once_its_time_is_up` in `tests/client/test_pipes.py`.
