# R95: `packets` and `export` to a container's path replace the host's file of that name

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** `packets --out /proc/PID/root/cases/incident.pcap` exited 0 and made no such file. It had written over the host's own capture `/cases/incident.pcap`, though it "won't replace a capture". `export` does the same.
- **Cause:** `writing` in `analysis/export/output.py` writes to `path.resolve()`, which reads `/proc/PID/root` as `/`. The checks look at the path that was given.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/r95_output_replaces_the_hosts_file.py`.
