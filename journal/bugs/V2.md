# V2: Compare's second day was never marked superseded

An independent tester of the console found it. Its badge kept saying "version 1" after a second publication. Once that version had expired, "Open the newest version" led to the same error.

The frame checked only the page's first pin, and the link cleared only the first version.

Each pin owns its badge and checks itself (`static/pins.js`), and the link clears both versions.

Shown in Chromium by `tests/console/test_standing.py::test_the_day_that_is_compared_against_is_marked_when_superseded`.
