# R145: An output named from inside a container's folder replaces the host's file

- **Found by** an independent tester of the readers.
- **How it showed:** After `cd /proc/PID/root/cases`, `packets --out incident.pcap` exited 0 and made no file there. It had written over the host's own capture `/cases/incident.pcap`, though it "won't replace a capture". `export` does the same. It is a variant of R95.
- **Cause:** `real_path` in `paths.py` starts from `path.absolute()`. The working folder's name is then `/cases`, without the link that led into the other mount namespace. The checks look at the path that was given.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r145_output_from_a_containers_folder.py`.
