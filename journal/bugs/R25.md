# R25: With PYTHONUNBUFFERED set, a short write dropped part of a result

- Found by: an independent tester of the clients and connectors.
- How it showed: A piped export that was stopped and continued, or one that ran out of room, exited 0 with a part missing.
- Cause: Standard output was then a raw file, whose `write` may take only some of the bytes.
- Fix: The command puts a buffered writer under it, which is flushed at each line of text.
- Cost: None.
- Test: `tests/exports/test_output.py`.
