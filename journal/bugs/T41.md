# T41: `send` hangs or crashes if it is started with a standard stream closed

Status: open. Rank 3, hang.

- Found by: an independent tester of the clients and connectors.
- Promise: CLI-1 and SEND-6.
- How it shows: `send - --tap east --timeout 3 <&-` was still running after 20 s. `send east >&-` sends its file, and then ends in a traceback.
- Cause: `Sender._upload` in `client/sending.py` reads descriptor 0, whatever has taken that number by then. `main` in `cli/main.py` flushes `sys.stdout`, which is None.
- Suggested fix: At the start of `main`, open /dev/null on each of the three that is closed, and refuse `-` if standard input was.
- Script: `tests/finds/taps/t41_closed_standard_streams.py`.
