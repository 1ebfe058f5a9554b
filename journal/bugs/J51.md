# J51: three fixes of tracebacks had no test

- **Found by** a review of the project's own records, which undid them and saw no test fail.
- **Fix:** Each has a test that fails when its fix is undone. They force the moment with stand-ins, and don't repeat the load that first showed it.
- **Test:** `tests/cluster/test_gone_callers.py` has the reply on a connection without a socket, and the carry that nobody awaits. `tests/rounds/test_seats.py` has the task near a node outside its round.
