# O32: `health` only warns when full disks have stopped every upload

Status: open. Rank 2, wrong answer.

An independent tester of the operator's tools found it.

- Promise: docs/commands.md makes `full-disk` critical when too few nodes have room for an upload.
- How it shows: Ordinary uploads fill a cluster of 32 nodes until not even a file of ten packets is taken. `health` exits 1. From 32 nodes up it can never exit 2 for full disks. Nine nodes do the same when two of their three zones are full.
- Cause: `_disks` in `client/health.py` asks whether fewer than three of all live nodes have room. That counts control nodes, which hold no data in a large cluster, and draining nodes, and it ignores zones. `State._on_beat_end` has the right test, as `stopped`.
- Suggested fix: Put the coordinator's own `stopped` into `Upkeep`, and take the level from it. A metric and a critical alert could use it too.
- Script: `tests/finds/operator/o32_health_warns_though_no_node_takes_uploads.py`. It takes about 50 s, and `--zones` shows the second case.
