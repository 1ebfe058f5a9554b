# R145: An output named from inside a container's folder replaces the host's file

- **Found by** an independent tester of the readers.
- **How it showed:** After `cd /proc/PID/root/cases`, `packets --out incident.pcap` exited 0 and made no file there. It had written over the host's own capture `/cases/incident.pcap`, though it "won't replace a capture". `export` does the same. It is a variant of R95.
- **Cause:** `real_path` in `paths.py` starts from `path.absolute()`. The working folder's name is then `/cases`, without the link that led into the other mount namespace. The checks look at the path that was given.
- **Fix:** That of [T145](T145.md), which has the same cause. [R150](R150.md) makes the rule general.
- **Test:** `test_other_ways_into_a_container_leave_the_hosts_file_alone` in `tests/client/test_containers.py`.
