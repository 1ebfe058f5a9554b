# V3: an open page kept a deleted version as current

An independent tester of the console found it. A day was deleted and sent again between two of the page's looks, and the page kept its green badge and its old figures.

A pinned version asked only whether its day was still listed.

The list of days has each day's `life`, so a pin knows of a deletion however quickly the day returns, and also if it is published again. The same mistake hid a withdrawn sign-off, from open pages and from the console's kept answers. Sign-offs and doubts are therefore part of a snapshot's id, and a page is drawn again when they change.

Shown in Chromium by `tests/console/test_standing.py::test_a_deleted_version_is_never_shown_as_current` and `test_a_withdrawn_sign_off_reaches_an_open_page`.
