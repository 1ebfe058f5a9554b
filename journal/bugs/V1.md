# V1: Filling showed a day that was published before its end as finished

An independent tester of the console found it. After `publish today` it had a green badge and no caveat, while Hunt had one.

Filling read the manifests itself, and never asked `View` for their caveats.

It shows the caveats of the publication and of the snapshot, and they mark the badge. So does a later append to a file that was published.

Shown in Chromium by `tests/console/test_standing.py::test_filling_says_that_a_day_was_published_before_its_end`.
