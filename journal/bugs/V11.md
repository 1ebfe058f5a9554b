# V11: "so far" couldn't be followed after an early publication

An independent tester of the console found it. The link became `version=1` at once, and the page was superseded within seconds.

"So far" ended when nothing was unpublished, which is always so once a day has a version.

It ends only when the day has ended too, by the console's clock.

Shown in Chromium by `tests/console/test_standing.py::test_so_far_is_followed_after_an_early_publication`.
