# R18: `hunt --follow` and Python dropped the findings past 200 without a note

An independent tester of the clients and connectors found it. Of 260 scans both gave 200, and said nothing.

Both threw all notes away, since the list of compared days came through the same channel on every hunt.

That list has a channel of its own. Python warns of the other notes, and the follower prints each once. A cut's note has no count, so it doesn't change with each snapshot. The follower's limit is 2,000, since a new scan would otherwise rank below 200 that were posted long ago. Its turns take longer on a day with that many.

`tests/analysis/test_follow.py::test_a_follower_reports_past_200_and_python_warns_of_the_cut` shows it.
