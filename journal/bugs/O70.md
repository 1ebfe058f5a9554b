# O70: after the upgrade, 0.5.0's readers of kept captures end in a traceback

- **Found by** an independent tester of the operator's tools.
- **Promise:** The upgrade steps of 0.6.0 name only the nodes, and say that "this release's commands need this release's cluster", so analysts' machines still have 0.5.0 when the cluster is upgraded.
- **How it showed:** On an upgraded cluster, `drill`, `packets`, `stats --tap` and `stats --window` of 0.5.0 each end in a traceback with ``msgspec.ValidationError: Expected `int`, got `str` ``, for any day. Nothing says to upgrade. Its readers of matrices, and its `send`, work.
- **Cause:** `Capture` and `Run` in `analysis/kept/` have other layouts. The HTTP API allows that, but a job carries no version by which a node could refuse it, and the changelog has no step for analysts.
- **Fix:** A job's tag carries the number of its layout. So a node refuses a job of 0.5.0 in one line, which says to install the nodes' version. The changelog has the step for analysts.
- **Cost:** Those four commands of 0.5.0 don't work on an upgraded cluster. To keep both layouts would have kept the wrong answers that the new one mends.
- **Test:** `test_a_job_of_release_0_5_is_refused_since_its_reader_would_misread_the_result`, in `tests/kept/test_jobs.py`. The tester's script passes unchanged.
