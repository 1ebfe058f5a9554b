# T41: `send` hung or crashed if it was started with a standard stream closed

- Found by: an independent tester of the clients and connectors.
- How it showed: `send -` read a socket, and a closed output gave a traceback.
- Cause: Other files took the closed descriptors' numbers.
- Fix: Every command fills them first. A closed input can't be read, so it isn't taken for an empty one.
- Cost: None.
- Test: `test_a_closed_standard_input_is_refused_and_a_closed_output_stops_nothing`, in `tests/client/test_sending.py`.
