# O34: `cluster up` ignored a setting that was changed in `cluster.toml`

- **Found by** an independent tester of the operator's tools.
- **How it showed:** `keep_captures_s` was raised in the file, and captures still expired by the old value.
- **Cause:** `up` compared the new settings with the file, and not with what the nodes had read.
- **Fix:** It keeps a copy of what it started them with, in `started-with.toml`.
- **Cost:** The first `up` of this release restarts running nodes.
- **Test:** `test_up_restarts_the_nodes_if_their_settings_were_edited_and_only_then`, in `tests/ops/test_local.py`.
