# R95: `packets` and `export` to a container's path replace the host's file of that name

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** `packets --out /proc/PID/root/cases/incident.pcap` exited 0 and made no such file. It had written over the host's own capture `/cases/incident.pcap`, though it "won't replace a capture". `export` does the same.
- **Cause:** `writing` in `analysis/export/output.py` writes to `path.resolve()`, which reads `/proc/PID/root` as `/`. The checks look at the path that was given.
- **Fix:** `real_path` in `paths.py` follows every link but those of `/proc` that lead into another mount namespace. It replaces `resolve()` for outputs, rest files, backups, `build`'s own files and `hunt --follow`'s state.
- **Cost:** None.
- **Test:** `test_an_output_in_a_container_leaves_the_hosts_file_alone`, in `tests/client/test_containers.py`.
