# O34: `cluster up` ignores a setting that was changed in `cluster.toml`, and captures expire

Status: open. Rank 2, loss.

An independent tester of the operator's tools found it.

- Promise: docs/operations.md says that `up` restarts all nodes if a setting changes, and that settings are in `cluster.toml`. Captures stay for `keep_captures_s`.
- How it shows: `keep_captures_s` is raised in the file of a running cluster. `cluster up` exits 0 and restarts nothing, and so does `cluster up --set` with the same value. A published day's captures then expire by the old value. `health` says ok, and no command shows the settings in force.
- Cause: `_configure` in `deploy/local.py` compares the new config with the file, and not with what the running nodes have read.
- Suggested fix: Compare it with what the nodes run with, for example by a digest of the config in `cluster.json`, and restart them if they differ.
- Script: `tests/finds/operator/o34_cluster_up_ignores_edited_settings.py`. It takes about 25 s.
