# T30: Damaged notes stopped the watcher at its start

- Found by: an independent tester of the taps and `build`.
- How it showed: A traceback, and nothing sent.
- Cause: No read of the notes was guarded.
- Fix: They are read once. Damaged ones are named, and replaced.
- Cost: Files are sent again.
- Test: `test_damaged_notes_are_named_and_replaced_and_lose_no_hold`, in `tests/client/test_notes.py`.
