# R65: A label outside the locale's letters ended a command with a traceback

- Found by: an independent tester of the readers.
- How it showed: In an ASCII or Latin-1 locale, `top`, `host` and `drill` raised `UnicodeEncodeError`, even with `--json`.
- Cause: Some commands wrote UTF-8 bytes, and others wrote text in the locale's encoding.
- Fix: Standard output is always UTF-8.
- Cost: A terminal in another encoding shows such letters wrongly, as it already did for `query`.
- Test: `test_labels_are_printed_whole_in_an_ascii_locale` in `tests/analysis/test_surprises.py`.
