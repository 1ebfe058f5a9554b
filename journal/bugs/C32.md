# C32: one folder that can't be listed stops all repair on its node, and `health` doesn't name the disk

Status: open. Rank 2, promise.

- **Found by** an independent tester of the fixes to storage.
- **Promise:** A damaged or missing copy is found and made again. A failing disk is named by `health`, and stops no more than its node would by being off (docs/architecture.md).
- **How it shows:** One day's folder on a running node of five could not be listed, as after damage to its inode or with a wrong owner. Another node was then lost. Nine times `give_up_node_s` later, that day's manifest still had two readable copies, and five days lacked copies. `health` named only the lost node, and said that 22 copies "are on silent nodes, and they are made again in 0 s". If only the blobs in the folder can't be opened, the disk is named, and the repair takes seconds.
- **Cause:** `Blobs.inventory` and `Blobs.folders` let an error of `scandir` through, so every survey of the whole disk fails, and the audits of all its groups take the node for silent. It answers its heartbeats, so it is never given up. Its probe writes only in `drafts`, so it is not failing, and the scrub only logs the error and checks nothing more. The node can't be started again either, since `prepare` makes the same survey.
- **Suggested fix:** Treat such a folder as [C28](C28.md) treats a blob: leave it out, count it as damage, and call the disk failing. Have `health` name any node that is up and doesn't answer its surveys.
- **Script:** `tests/finds/core/c32_unlistable_folder_stops_repair.py`.
