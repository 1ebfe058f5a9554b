# R66: `diff DAY --so-far --against DAY` said that nothing had changed

- Found by: an independent tester of the readers.
- How it showed: The list was empty, though late files had arrived since the day's publication.
- Cause: A day that was already open served for both sides, so the snapshot was compared with itself.
- Fix: If both sides have the same days and hours, `--against` reads the publication, as it does for any other day.
- Cost: The command fails if the day has no publication.
- Test: `test_a_snapshot_is_compared_with_its_day_s_publication` in `tests/analysis/test_surprises.py`.
