# F26: two tests failed on Python 3.14

Status: fixed.

- **Found by** a run of the long tests on Python 3.14. CI runs those on the system's Python only.
- **A closed pipe:** `hypersum --version` into a closed pipe printed "Exception ignored". Typer replaces `sys.stdout` with a wrapper whose `flush` hides that error, so the command's own last flush never saw it, and 3.14 reports it when it closes the file. The command now flushes the real stream. The test is `test_a_failure_is_one_line_and_a_closed_pipe_is_none`.
- **A count of listings:** `test_an_idle_step_lists_nothing_and_a_new_file_costs_few_calls` counted calls of `scandir`, for any folder. `pathlib` used `listdir` before and uses `scandir` now, so the count took in the small folder of claims. The test now counts both calls, for the folder of captures.
