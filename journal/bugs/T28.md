# T28: A very long `--timeout`, or a `build --tap` that isn't UTF-8, gave a traceback

- Found by: an independent tester of the taps and `build`.
- How it showed: `OverflowError`, `ValueError` or `UnicodeEncodeError`.
- Cause: Neither was checked.
- Fix: A timeout is cut to thirty years, `nan` is refused, and `build` checks a tap's name as `send` does.
- Cost: `build` refuses a name with `/`.
- Test: `test_any_timeout_is_taken_or_refused_in_a_line` and, for `build`, `test_a_taps_name_is_checked` (`tests/client/test_sending.py`, `tests/build/test_mishaps.py`).
