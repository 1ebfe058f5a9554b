# R528: A name with a port or a path still passes for a heading silently

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A list has `evil.example:443`, `bad.example/x.exe` and `*.worse.example` above its first address. They select nothing, and get no note. Nor do `evil.xn--p1ai`, or two names on one line. Release 0.7.0 has no such note at all.
- **Promise:** docs/lists.md says that a note tells of a heading that may be a host name, a URL or a hash. This is a variant of [W16](W16.md).
- **Cause:** `is_indicator` in `analysis/lists/cells.py` knows only a bare name whose last label is all letters, and a URL with a scheme.
- **Fix:** A line gets the note if each of its words is a hash or a URL, or has a dot before two letters.
- **Cost:** None. A title that has a name amid plain words gets no note.
- **Test:** `test_a_name_in_any_form_that_passes_for_a_heading_is_told` in `tests/analysis/test_lists_with_text.py`.
